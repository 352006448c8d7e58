# A short part that many accounts share

## The problem

A whole file finds another account's chunks only through a sampled one, and the start of a file had one sample in 16 chunks. A part of 1.15 MB has none a third of the time.
Then every account stores it again, however many hold it already.

## The options

Seven accounts each hold 24 files, which are such a part between a few bytes of their own. In one repository they take 56 MB. Pushes and migration gave the same.

| The densest rate | Stored, MB | Hints expected for a new file's first 2 MiB |
|---|---|---|
| 1 in 16 | 120 | 2 |
| 1 in 8 | 69 | 4 |
| **1 in 4** | 56 | 6 |
| Every chunk | 56 | 10 |

We first gave every file 1 in 4. That broke the budget of metadata calls: a push of 5 MiB read five hints and not one, and made 27 calls where 25 are allowed. Nine
migrated files made 117 calls for hints on etcd, and not 79. Each hint lies in a partition of its own.

## The choice

**Only a file of up to 4 MiB gets 1 in 4.** It pays up to four more hints. A longer one has at least three samples in its first 4 MiB, and a megabyte that it misses is a small share of it.
The denser rate samples all that the thinner does, so short and long files, and old and new nodes, still find each other.

A part of 300 kB is still missed about a third of the time, and one that a short file shares only with long ones as often as before. Xet clients do not ask about these samples.
