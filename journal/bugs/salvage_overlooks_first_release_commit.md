# A salvage called a copy whole that lacked a commit of version 0.1's

**How it showed.** Under 0.1, everything was copied with `--no-switch`, and a user then committed. After the upgrade the legacy hub was lost. `migrate salvage` asked for no `--accept-loss`, and the branch went back.

**Found by.** A tester of the operator's tools.

**Cause.** A salvage counts the records of forwarded writes, and 0.1 made none.

**Fix.** In a store that 0.1 has served, a salvage says that it may lack more, and needs `--accept-loss`. Nothing tells when the last such gateway stopped, so that holds for good.

**Test.** `no_copy_counts_as_whole_in_a_store_that_version_0_1_has_served`.

**Cost.** There, a copy that is whole needs the flag too. The answer has a new field, `may_lack_more`.
