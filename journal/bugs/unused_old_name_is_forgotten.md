# An old name that nobody used is forgotten (unless the inventory has it)

**How it showed.** A repository is renamed on the legacy hub, and nobody asks a gateway for its old name until the hub is off. That name is
then a 404.

**Found by.** Not recorded. It came to light during the work on other fixes.

**Cause.** The hub shows an old name only to whoever asks for that very name.

**Fix.** No server can find it alone. We renamed a repository on the laboratory's hub, and searched for its old name in the headers and bodies of the
routes that read: `whoami`, the listings, the description, refs, commits, the tree, `paths-info`, `lfs-files`, `resolve`, the batch API,
git's list of refs, and every object of a mirror clone. It was in none.

So take two hubs, on which one repository was made as `old` and as `other`, and renamed to `new` on both before the cut-in. They answer
alike every request that names neither, so Tessera stores the same for both. Once they are off, it must redirect `old` for one and deny it
for the other. Asking for every possible name is out of reach, since an owner and a name may each have 96 characters. A guess would send
readers, and writers, to the wrong repository.

So the operator states them: a name in the inventory that the hub redirects is kept, and one that it does not fails `verify` ([the rule](../stating-what-is-unseen.md)). A name that is in no inventory and was never used is still lost, and `verify` says so among its grounds.

**Test.** `an_old_name_in_the_inventory_outlives_the_hub_or_fails_verify`.

**Cost.** None.
