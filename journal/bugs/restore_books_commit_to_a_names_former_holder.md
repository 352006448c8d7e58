# After a restore, a commit was recorded for the former holder of its name

**How it showed.** After a backup, `lab/m` was renamed to `lab/m-old`, and `lab/next` to `lab/m`, through a gateway. After a restore, a commit to `lab/m` was recorded for the old repository.
That one then did not switch: the legacy hub seemed to have lost a commit which it never had.

**Found by.** A test of renames across restores.

**Cause.** After `migrate start`, a name's record is trusted without asking the hub, because every rename passes through a gateway. A restore forgets those renames.

**Fix.** In a store that has been restored, each node asks the hub once about a repository before it forwards a write to it, or passes a request on.

Reads still trust the record, since files that are copied must be served while the hub is down. So until a write or the repository's job corrects the record, they behave as after names are swapped directly on the hub.
Making the restore forget that a repository was seen since the start would cover reads too, but a repository that the hub then hid would pass for one that its owner had deleted.

**Test.** `a_write_after_forgotten_renames_is_recorded_for_the_names_new_holder`.

**Cost.** In a store that has been restored, one more request to the hub for each unswitched repository that a node writes to.
