# A hub that was stale on two routes dropped a tag from before the start

**How it showed.** A gateway acknowledged a tag before `migrate start`. The hub then denied it, both in its list of refs and when asked for
that tag alone. The repository switched without the tag. A deleted tag could come back in the same way.

**Found by.** Not recorded. It came to light during the work on other fixes.

**Cause.** Before the start, an owner may delete or make a tag directly on the hub, and every read then gives just these answers.

**Fix.** [A branch is tested with a write that cannot succeed](stale_replica_undoes_early_write.md), and now a tag is too (`migration/src/early_tags.rs`).
The tag's own creation will not do: with a made-up revision it is refused before the hub looks at the name, and with a true one it would bring back a
deleted tag. So the hub is asked to make its default branch once more, starting at the tag. A 409 shows that it has found the tag, and `RevisionNotFound` that it
has none. Two such requests come first, to show that the branch exists and that the hub looks at the starting point before the name.

At first `main` was used wherever it was listed. Where it was not the default, its owner could delete it between those requests, and the third then made it again,
on the hub and so here. So the hub is now asked which branch is its default. One without git [cannot say](default_branch_without_git.md) if several stand at that commit, and [the tag is then tested on itself](early_tag_remakes_main.md).

No write shows where a tag stands. So one that is listed elsewhere than a gateway put it waits with `went-backwards`, unless a gateway has deleted it there.
`models/switch.pml` already took the second answer to be true.

**Test.** `a_hub_that_is_stale_on_every_route_drops_no_early_tag`. `direct_writes_before_the_start_may_undo_those_of_gateways` shows that the truth is
still accepted, and `an_early_tag_is_tested_on_the_branch_that_nobody_can_delete` that `main` is left alone.

**Cost.** Three refused writes for each early tag that is no longer listed, until the first import, and three in each pass for one that was deleted and made again.
A tag that was made through a gateway and then moved directly needs a waiver. So does one that was then deleted directly, on a hub that looks at the name first.
This was not measured, and only the stand-in hubs have been tried.
