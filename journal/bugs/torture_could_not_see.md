# Four things that torture could not see

**How it showed.** A panic during a fault passed for a broken connection. With many deletions, the checker missed 14 to 22% of
files that were made to vanish from the audit, and some runs failed for having no switch. No run restored a cluster.

**Found by.** The review of 89b5310.

**Cause.** Nobody read the logs. A deletion whose answer was lost, or that a lie had denied, could take effect at any later time,
and in each register by itself: so it excused one missing file in a repository that was otherwise whole. And any earlier deletion
kept a switch from counting.

**Fix.** A panic in any log fails the run. A write that a lie denied must have no effect. A lost deletion cannot fall between the
making of a commit and a later answer that shows it (`history/deletions.rs`), and a log owes every commit since the oldest that it
shows. Registers are also judged with that deletion as one write, or it would excuse a loss in every gap between such
commits. A switch counts if no deletion can lie between the two answers that show it. The new fault `restore` moves a cluster to new
etcd groups. A lost purge still excuses its own file at any later time.

**Test.** `a_panic_is_found_although_its_process_went_on`, `a_lost_deletion_excuses_nothing_that_went_while_a_commit_stayed`,
`a_lost_deletion_excuses_only_one_loss_of_a_file`, `a_deletion_that_a_lie_denied_has_no_effect` and `every_promise_is_kept_through_restores_on_the_cluster`.

**Cost.** One more run on the cluster in the suite.
