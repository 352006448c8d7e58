# What the operator had made before an upgrade went to whoever registered its owner's name

**How it showed.** The operator made the private `internal/weights` under 0.1. After the upgrade, somebody registered `internal` on the hub, and read and deleted it.

**Found by.** A tester of the operator's tools.

**Cause.** A name was kept only as a repository was born, which earlier releases did not do.

**Fix.** Before the hub's word first gives a token a name, the name is kept if its oldest repository was made here, no adopted token has had it, and the hub lists
no older repository under it. Nodes now also do that [when they start](upgraded_name_is_kept_too_late.md).

**Test.** `what_the_operator_made_under_version_0_1_goes_only_to_an_earlier_holder_of_the_name`.

**Cost.** A few more reads when a token is first seen, and a reading of every token if the name's oldest repository was made here. Neither was measured.
