# Two releases on one store

The production guide described a rolling upgrade that had never been run. We ran it under the torture
test, with 1a9b501 as the old release. `TESSERA_BINARIES` named a folder whose `tessera` was a script: it
ran the old program the first time that each of two nodes started, and the new one otherwise.

**The first runs failed.** We had just added a field in the middle of the migration's record. Records
are postcard, which does not name its fields, so the new node called the old record damaged, and 1,737
requests failed in 40 s. Every other test passed, because each uses one release.

The rule had been that any change needs a new format number. That would have let the new node read the old
record, and made the old nodes refuse the new one: a release for each step, just to add a timestamp. But
postcard ignores bytes that follow what it expects. So a record may now grow at its end. An old node ignores the
field, and drops it if it rewrites the record; a new node reads zero where it is missing. That suits fields
whose loss only costs work, as both of the new ones do. Anything else still needs a number.

| On etcd and Ceph, 1a9b501 beside the fix | Operations | Switches | Promises broken |
|---|---|---|---|
| Two old nodes and a new one for 40 s, with no fault, so that every error counts | 13,444 | 20 | 0 |
| 36 restarts in 80 s, which replaced the last old node after 27 s | 22,772 | 30 | 0 |
| The same beside 4107d0d: 24 restarts in 60 s | 15,695 | 22 | 0 |

This is not in the test command, which has only one release to build. Run it before each release.
