# A restored repository shows a commit that was refused

**How it showed.** A commit landed on the legacy hub after the switch, and was refused here with a 412. A backup from before the switch was then
restored. The repository was the legacy hub's again, and showed that commit.

**Found by.** Not recorded. It came to light during the work on other fixes.

**Cause.** The hub has no fence, so it had made the commit. The restore forgets the switch, and the rival commit that was the reason for the refusal.

**Fix.** A commit that the hub has made is never refused. If it has missed the switch and cannot be applied anew, it gets a 503, and `verify` keeps it on a branch like any other whose outcome is unknown.
That deleted the race between a refusal and `verify` with its model, the logging of refusals, and the block that they caused after a restore. Refusals that an earlier release recorded are still left out.

So that this needs a fault, the switch waits for commits, by the notes of other writes. Only those have one that a rival could well get refused: with a parent or `rebase`, with a deletion, or to another branch than `main`.
Any other is simply applied anew, and costs no more than before. It gets the 503 only in place of a refusal for a clashing path, a purge, a quota or lost rights.

An earlier attempt gave every commit a note, and was not kept: few commits still crossed a seal, so the simulation missed `BUG_ACK_WHILE_SEALED` and `BUG_STORED_MEANS_IMPORTED`.
It also failed two tests that demanded the 412 or 404. No store can both give that answer and survive a restore, so they now demand the 503.

**Test.** `a_commit_that_the_hub_has_made_is_never_called_refused`, `a_switch_waits_for_a_commit_that_a_rival_could_get_refused`, and `BUG_LATE_COMMIT_REFUSED` in `models/takeover.pml`.

**Cost.** One more transaction before each such commit, and a seal lasts until it is answered. A commit that stalls for ten seconds across a switch can appear on a `legacy-` branch. Not measured.
