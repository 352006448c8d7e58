# `salvage` undid acknowledged changes of refs, and said that nothing was lacking

**How it showed.** With the migration paused, a tag and a branch were made through a gateway, and another branch was deleted. The hub then
lost these repositories. `migrate salvage` succeeded without `--accept-loss`. The tag and the new branch were gone, and the deleted branch
was back.

**Found by.** Not recorded. It came to light during the work on other fixes.

**Cause.** It counted only the acknowledged commits that have no record, and did not compare the copy's refs with what was acknowledged of
them.

**Fix.** It also counts each ref that does not reach an acknowledged commit, or was deleted since its import, and refuses unless the loss is
accepted.

**Test.** `a_copy_that_lacks_an_acknowledged_change_of_a_ref_is_not_called_whole`.

**Cost.** A new field, `stale_refs`. A ref that was made and deleted since the last import needs `--accept-loss` too.
