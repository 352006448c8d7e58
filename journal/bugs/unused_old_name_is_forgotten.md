# An old name that nobody used is forgotten (open)

**How it showed.** A repository is renamed on the legacy hub, and nobody asks a gateway for its old name until the hub is off. That name is
then a 404.

**Found by.** Not recorded. It came to light during the work on other fixes.

**Cause.** The hub shows an old name only to whoever asks for that very name.

**Fix.** None is possible. We renamed a repository on the laboratory's hub, and searched for its old name in the headers and bodies of the
routes that read: `whoami`, the listings, the description, refs, commits, the tree, `paths-info`, `lfs-files`, `resolve`, the batch API,
git's list of refs, and every object of a mirror clone. It was in none.

So take two hubs, on which one repository was made as `old` and as `other`, and renamed to `new` on both before the cut-in. They answer
alike every request that names neither, so Tessera stores the same for both. Once they are off, it must redirect `old` for one and deny it
for the other. Asking for every possible name is out of reach, since an owner and a name may each have 96 characters. A guess would send
readers, and writers, to the wrong repository.

What can be known is kept: every old name that was used through a gateway, or that had a record here. `verify` says that the others will be
lost, and [the guide](../../docs/verify.md#old-names) says how to add a list of them from the hub's own database.

**Test.** `known-issues/limits/unused_old_name_is_forgotten.py`, which is expected to fail.

**Cost.** None.
