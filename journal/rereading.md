# What `verify` need not read again

## The problem

`verify` read every file in every round, and one worker read all of a repository. By extrapolation that is ten days for each
petabyte in one repository. A crash began that repository again, and one failed file meant another round over the whole
estate. On 18 PB a clean round might never have happened.

But the verdict lets someone turn off the only other copy. Whatever is skipped needs a reason that can be stated.

## When an earlier read still counts

| Option | Why or why not |
|---|---|
| Only within one round, so that a crash is resumed | Safe, but one failed file still costs a round of 18 PB. |
| For a fixed time | It rests on a clock, and says nothing of what happened in that time. |
| While the root is the same | A root does not change when its objects are deleted. An existing test deletes them after a round has passed, and expects the next to fail. |
| While the root is the same, and no pack is marked as damaged | The same test fails, since nobody has read the objects and so nothing is marked. It also trusts a compacted copy that was never read. |
| **While the file's fingerprint is the same** | Chosen. |

The fingerprint (`store/src/read/cold.rs`) is a hash of the store's epoch, the root's manifest, and for each pack the key of its
object and that object's *stamp*: its length and ETag and time on S3, and its length and time of change in a directory. A file
has none while one of its packs is missing or marked as damaged. It costs one record and one request of one byte for each pack,
and the pages of a long manifest.

We first meant to probe only the two ends of each object, as `check` does. That misses an object that was overwritten with as many
bytes, and a stamp costs half as many requests. What a stamp cannot show is decay of the disk itself. So the report says how many
files rest on earlier reads and how old those are, and a round [reads those too](bugs/second_verify_misses_decay.md) before it releases the hub.

Two orders matter:

- The fingerprint is taken before the read. If it were taken afterwards, it could vouch for a change that came in between.
  For the same reason a reader keeps the first stamp that it saw of each pack, since its cache may hold bytes from then.
- A failure overwrites the file's record. A success is recorded only if no other attempt has written since it began. So a worker
  that wakes up after a week cannot hide a later failure.

## A crash in a long file

With a record only for each whole file, a crash loses every file in progress, which is all of a repository that has one file.
So the state of the SHA-256 is saved 32 times in a file, and at most every 8 MiB. For 18 PB in files of 20 GB that is 29 million small
writes. A fixed interval of 8 MiB would have been two billion.

## Sharing a repository

| Option | Why or why not |
|---|---|
| Each part is a job with a verdict of its own | The round must then prove that no part is missing, also when the job that made the parts ran twice and divided the files differently. |
| Each job takes a range of the repository's roots | It needs no lists, but reads all that was uploaded after the switch, which the legacy hub never had. |
| **The jobs only leave records** | Chosen. The job that compares the repository waits for them, looks at each file's record, and reads what is left itself. A job that is lost or repeated costs only time. |

The price is that a waiting job holds one of its worker's places, and that a file which fails is read up to three times.
A worker runs at most four of one repository's jobs at once, which is as many files as it read before. So one file is never shared, and four
workers are all busy only from 16 files on.

## Numbers

`tessera-lab measure verification --files 8,16,32`, with files of 128 MB, counts the bytes that workers read from the object store.
Before, by construction, the second run read as much as the first, a crash at 80% made it 1.8, and one worker read everything.
The second run is now one with `--trust-earlier-reads`.

| Files | First run | Second run, over that | Killed at 80%, over that | The busiest of four workers, over that |
|---|---|---|---|---|
| 8 | 901 MB | 0.000 | 1.03 | 0.51 |
| 16 | 1,819 MB | 0.000 | 1.02 | 0.26 |
| 32 | 3,629 MB | 0.000 | 1.02 | 0.26 |

With each worker confined to one core (`--pin`), four took 0.47 of one's time for 16 files of 64 MB, and with no confinement 0.61 to 0.63. The
target is 0.4. The machine was overloaded by other work in both runs, and the time has not been measured on separate machines.
