# A restore let strangers clone a private repository

**Found by.** A test of the operator's tools, on `673b733c`.

**How it showed.** A repository was made private after its switch. After a restore from before the switch, git and its pages were passed to the legacy hub, where it is public.

**Cause.** A passed request left the decision to the hub unless the repository had switched, and never looked at the restore's note that it was hidden.

**Fix.** Such a repository is answered as a switched private one is: whoever may not see it is told that there is none.

**Test.** `a_repository_stays_private_although_the_backup_has_it_unswitched` and its two neighbours now ask by git too.

**Cost.** Until it switches again, its owner needs a token for its pages. A cookie of the hub does not show who they are.
