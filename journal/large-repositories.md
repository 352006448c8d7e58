# Migrating the largest repositories

Migration stayed flat or linear in the number of repositories. Three things did not stay so in the size of one. All times on this page
are from a debug build on a machine with three times as many runnable threads as cores, so only the bytes and counts can be relied on.

## The wait at a switch

With 192,000 paths or 48,000 tags a client waited 1.5 s, where the target is 250 ms. No file was being copied. The time went on
questions whose answers grow with the repository.

**Paths.** A switch asks twice which incarnation has the name, and each answer lists every path: 6.7 MB. The Hub leaves that list out if
`expand` names the fields that are wanted. Other hubs may ignore the parameter, refuse it, or take it for a part of the name and deny the
repository. So it is sent only for a repository that was described with over 1,000 paths, and only a complete answer counts
(`legacy/src/http/descriptions.rs`). An answer without `gated` is not complete, since believing it would open a gated repository.

**Tags.** Under the seal a worker scanned its imported refs, listed the hub's, looked up every tagged commit, and listed the hub's
again for the pull requests. With 48,000 tags that is 96 pages and 96 lookups, one after another.

| Option | Why or why not |
|---|---|
| Skip the listing if no gateway has forwarded a write since the last pass | It would be flat. But it changes the rule that refs are listed after the seal, and the switch would miss a late direct write that it now sees. |
| Use the imported refs that the last pass read | Another worker may have imported a tag since, which its owner then deleted. The switch would keep that tag. A test shows it. |
| **Read them before the seal, and check one record under it** | Chosen (`many_refs.rs`). Every write of an imported ref writes that record, so this is only a cache and no rule changes. A tag that has not moved needs no lookup, and the two listings are made at once. |

`tessera-lab measure large-switch` switches a repository that has been copied, under one reader.

| Case | From the hub, in the seal and the pass before it | The longest wait |
|---|---|---|
| 48,000, 96,000 and 192,000 paths | 2 kB each | 21, 20 and 9 ms |
| The same, on a hub that ignores `expand` | 4.8, 9.7 and 20.1 MB | 207, 167 and 383 ms |
| 12,000, 24,000 and 48,000 tags | 3.9, 7.8 and 15.6 MB | 78, 472 and 416 ms |

So the target is met for paths on a hub that knows `expand`, and was missed in the other two cases at full size. What is left there is
linear, and begins with the hub's own reply. A commit that arrives just before the seal of a very large tree is still imported
under it, and that can outlast the seal. To make this rare, a commit counts as several when a worker decides whether little is left.

## A history in which each commit adds a folder

Unchanged folders [are not listed again](real-hubs.md#reading-history-from-git-itself). But the top folder changes with every commit and is
listed whole, twice for an import and once for `verify`. `tessera-lab measure growing-history --commits 250,500,1000`, with 20 files to a folder:

| Commits | From the hub, to import | To verify | Version 0.1, to import |
|---|---|---|---|
| 250 | 14 MB | 6 MB | |
| 500 | 34 MB | 15 MB | 235 MB |
| 1,000 | 111 MB | 52 MB | 935 MB |

That was still quadratic. Reading the code for this showed one more fault: after three commits in which little could be skipped, an import listed every later commit whole. It now tries again after 16.

| Option | Why or why not |
|---|---|
| Make the catalog's commits from git's pack, as a push does | The hub's rules for pointers, links and authors would become our guesses, and two routes would no longer check each other. |
| **Let git say which paths a commit changes, and ask the API only about those** | Chosen (`git/src/differ.rs`, `legacy/src/changes.rs`). If the two disagree, the commit is listed as before. |

That takes one more pack, without blobs if the hub allows. It is fetched only for at least 16 commits of a tree with over 1,000 files. The newest commits are still listed whole.
The import of git's objects and `verify` were quadratic too. Both now compare what a commit changes in git and in the catalog. `verify` lists the other commits, and lists all of them if one of those is wrong.

| Commits | From the hub, to import, with git's packs | To verify | The node's processor time for both |
|---|---|---|---|
| 250 | 8.2 MB | 2.8 MB | 0.8 s |
| 500 | 10.6 MB | 3.0 MB | 1.3 s |
| 1,000 | 15.4 MB | 3.5 MB | 3.0 s |

Each further commit costs 9.6 kB to import. These are single runs of a release build. The whole benchmark took 7, 18 and 62 s, which includes the stand-in's making and reading of the history, and we did not trace that.
Git's own top tree still grows with every commit and must be hashed, at some 36 bytes for each folder. A hub without git stays quadratic.

## A plan, when one account has a third of the bytes

`migrate plan` listed the files of 2,000 repositories and multiplied. It came to 0.67 times the truth if the sample missed the large
account, and up to 4.8 times if it did not.

| Option | Why or why not |
|---|---|
| A larger sample, or one from each account | Nothing in the list of repositories shows their size. A few repositories among 400,000 are missed by any sample that is much less than all. |
| **List the files of every repository** | Chosen. It was one request for each, and is now two or three, since a plan also looks for gates and pull requests. They are paced like a worker's. The migration itself makes many more. |

All files do not fit in memory, and copies must count once. So a priority sample of 4,096 is kept, whose random numbers are the files' hashes
(`report/priority_sample.rs`). It always holds the largest files. `tessera-lab measure plan-accuracy` makes three plans and then migrates:

| Small repositories, beside three large ones | Requests | Size, over the truth | Space, over the truth |
|---|---|---|---|
| 5,000 | 5,059 | 0.995 | 0.98 to 1.00 |
| 10,000 | 10,064 | 0.995 | 0.98 |
| 20,000 | 20,124 | 0.995 | 0.99 to 1.00 |

The missing half percent is inline files. A plan still sees little of what different repositories share.
