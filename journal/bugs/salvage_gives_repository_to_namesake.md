# A salvaged repository went to the local account of its owner's name

**How it showed.** The hub lost a private repository of its user `dan`. After `migrate salvage`, a local `dan` could read and delete it, and its owner could not see it.

**Found by.** The review of 89b5310.

**Cause.** A repository without an id on the hub counted as made in Tessera, and so belonged to Tessera's account of its owner's name.
A salvage drops that id.

**Fix.** The record says that the repository was rescued, and rights go by that as they do by the id.

**Test.** `a_salvaged_repository_stays_with_the_hubs_account`.

**Cost.** A repository's record has one more field at its end. An earlier release ignores it, and drops it if it changes that repository's visibility.
A repository that an earlier release salvaged is not marked.
