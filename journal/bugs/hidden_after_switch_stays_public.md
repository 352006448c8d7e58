# What was hidden on the hub directly stayed public

**Found by.** A reading of the known issues.

**How it showed.** A repository that was made private on the hub after its switch stayed public until `verify`. Before the switch, its files' URLs did.

**Cause.** The hub tells nobody, and only a read with a token asked.

**Fix.** One worker reads the hub's list in laps until `verify` has passed, and asks about each that is private there and public here (`rights/hidden_there.rs`). A switched one is hidden once, so its owner can publish it again.

**Test.** `what_is_hidden_on_the_hub_directly_is_hidden_here_until_its_owner_publishes_it`.

**Rejected.** To ask at each use would make every public download depend on the hub.

**Cost.** The hub serves a page of its list a second during a lap, which takes seven minutes or more for 400,000 repositories. That is also the delay.
