# The operator remakes an owner's only repository, and the owner loses his name

**How it showed.** The operator deleted Dan's only repository before its switch, and made it again in Tessera. Dan's legacy token was first shown after that. It got a 404 for that
repository, and a 403 for a new one. Nothing was lost.

**Found by.** A tester of the fixes.

**Cause.** By reading alone: after the deletion nothing shows that the name is the hub's, so it is [kept from the hub's tokens](hub_namesake_takes_operators_repository.md) as an unused one would be.

**Fix.** None has been tried. The deletion could record the name as shared, but that would give it to whoever registers it after its owner has left.

**Test.** The script `remade_repository_locks_owner_out` is expected to fail.

**Cost.** None.

**Fixed later.** The operator's creation is refused with a 400 if the hub has had a repository under that name and Tessera has no account of it. The operator then says whose name it is by making the account. A name that the hub never had is kept as before. A scenario has replaced the script.
