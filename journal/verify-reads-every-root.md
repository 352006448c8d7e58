# `verify` reads every root before it releases the hub

**The problem.** A file of the legacy hub's can live on only in a duplicate. `verify` searched for duplicates under the same owner, by the hub's head, and so
[missed others](bugs/verify_skips_a_duplicate.md). It was one of the two true losses among the 70 bugs that were open at 020d30f.

| Option | Verdict |
|---|---|
| Record what each duplicate came from | No. Existing duplicates have no record, and a single file can be copied too. |
| Search every owner for each deleted source | No. It is quadratic, and still misses uncommitted objects. |
| Have the command run `check --read-data` | No. It reads the whole estate a second time, and `detach` would not depend on it. |
| Each job reads its repository's other roots, and repositories without a job get one | Chosen. It reuses the read-back's records, sharing and resumption, and reads each root once. |

A verdict names the incarnation whose roots were all read. Only a round that would release the hub walks the catalog for the others, and queues them. Their jobs ask the hub nothing:
a name that was deleted there before the start, and used again here, would count as denied. No new kind of job was needed, and the two records only gain last fields.

A repository can be duplicated and deleted while it waits, so the walk is repeated. It stops after four, since a busy store always has a new repository. A file escapes only if it is
moved in that way during each of them.

**What was given up.** A damaged file of a duplicate is named, with its path, and is no longer copied again by itself: that took the search which is gone. Someone uploads it again, or purges it.
Damage in a file that never came from the hub also keeps the hub on, since the two cannot be told apart.

**Cost.** The last run also reads what has been pushed since each switch, and each duplicate. Not measured.
