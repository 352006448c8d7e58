# An inventory did not find a hidden repository that had once been read

**How it showed.** A repository was read through a gateway before the start, and the legacy hub hid it from then on. `verify --inventory` said that the hub could be turned off, although the inventory named it.

**Found by.** A tester of the operator's tools.

**Cause.** Any record of a name satisfied the inventory, which left the rest to the round. The round took a copy that had vanished before the start to have been deleted directly.

**Fix.** If the hub has not shown a listed name since the start, it is asked again. Unless it shows it, the name is `not-found` (`migration/src/report/inventory.rs`).
The first fix let an earlier rename or deletion explain the name. A tester of it showed that this hid a repository which had been made under that name since.

**Test.** `an_inventory_finds_a_hidden_repository_that_was_read_before_the_start`.

**Cost.** An inventory that was taken before the start needs a waiver for each name that was deleted or renamed in between. The guide now says to take it afterwards.
