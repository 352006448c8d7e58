# Review: a second legacy hub, and a hostile reading

## The problem

Our tests run against our own stand-in for the legacy hub. The same people wrote both sides, so
both can share a habit that the real hub does not have, and no test would show it.

## A hub written from the text

Someone who had read neither the product nor the stand-in wrote another hub, in Python, from the
list of routes alone. It takes every liberty that the list leaves:

- Pages of none to three items, trees in hash order, and links that name another host.
- Chunked bodies, and storage on another host that refuses tokens and HEADs and whose URLs last 2 s.
- Uploads in parts, which count only once they are verified. Batches answered in any order.
- 429s, 5xx, resets, bodies cut short, and writes whose answer is lost.
- One first commit id in many repositories; repositories with an empty tree, and with no commit.
- 36 awkward paths and 12 awkward branch names; a branch and a tag of one name; a tag that no branch
  reaches; an empty large file; the same bytes inline and large; a file that becomes a folder.

A script compared every ref, history, tree, ETag, file and object through a gateway with the hub's
own: before the migration, and after it with the hub off. It killed the node in between. Eight
versions of `huggingface_hub` wrote and read on both sides of the switch, and so did git-lfs. The
same was done once on the local cluster, while an etcd member, an OSD, an S3 gateway and a node were
killed and came back with empty disks.

| Run | Result |
|---|---|
| All the liberties, with and without faults | One difference: the repository with no commit |
| Six writers and three readers through the switch, with four kills and 3% errors | 313 commits acknowledged, none lost, no stale read |
| The same without faults, at 250 ms a request | 684 commits, no error; the slowest read took 1.4 s |
| 100 MB at `--rate 10MB/s` | 10.8 s |

The guess was that the client of the legacy hub would be full of the stand-in's habits. That was
wrong: it had one. The second hub is not kept here, since a second stand-in would soon learn our
habits too. Its two quirks that mattered are now options of the first (`--born-empty`, `--readers`).

## What was found

[The list of bugs](bugs.md) has each with its test. None was in the order of steps in the switch or
the collector, which have models. They were all at the edges that no model covers:

- **What a check really reads.** `migrate verify` read files back through the cache. After one pull,
  we deleted the pack from the disk, and it still said that the legacy hub could be turned off. This
  was the worst, and reading the code twice had not shown it. Deleting a file did, in a minute.
- **What is copied once and then changes.** A repository's visibility, and a token's right to write.
- **An operator who skips a step.** With the hub off and `verify` not run, some requests hung.
- **One file under two forms**, inline and large, which left a Xet hash that led nowhere.

## A second reading

A newcomer read all of `crates/` and asked at each `await`: what if the process sleeps here for a week,
or the call takes effect after it timed out? The second hub was run again, and showed no difference.
Reading found four [bugs](bugs.md), each by a question that is worth asking again:

| Question | What it found |
|---|---|
| What does this write replace, if it arrives late? | A stalled round of `verify` replaced a job of the next round, which then passed without looking at that repository. |
| Does the code allow a step that its model does not? | A worker imported under another's seal, and the switch could go ahead with a file uncopied. |
| Does our own advice work? | "Upload it again" healed nothing with `tessera push`, which skipped unchanged files. |
| How else can this fail, beyond the ways that the stand-in has? | Our outages were refused connections. Behind a proxy they are 502s, for which the files were blamed. |

A fifth came from the torture run. We had accepted that a write other than a commit gets a 503 if it
crosses the switch, and had also promised no errors without faults. Replaying it is unsafe: a branch that
was made, seen and deleted would come back. So the switch now waits for it (`migration/src/under_way.rs`).

## A test of the checker that depended on luck

A torture run with `BUG_CACHED_AUTHORITY` planted must report a stale read, and sometimes did not.
The first guess was that the workers had stalled. The logs showed otherwise: on a busy machine a
switch took 2 to 5 s, and by then its clients had moved on to another repository.

| Clients stay for | Runs that reported a stale read | Reports in each such run |
|---|---|---|
| 5 s | 5 of 9 | 3 to 43 |
| 10 s | 6 of 7 | 8 to 26 |
| 30 s | 5 of 5 | 37 to 58 |

The test now uses 30 s, and demands what it always did.

## Three limits, and why they stay

**A range of a file that has not been copied yet cannot be verified.** The legacy hub has only the
whole file's hash.

| Option | Why not, or why |
|---|---|
| Copy the file first, and serve the range from the store | The first reader of a 200 GB file would wait for minutes, and clients wait 10 s. |
| Refuse ranges until the file has been copied | Every Xet download and every resumed one is a range. |
| Relay them, unless a copy or a whole download of that file has failed its hash | **Chosen.** It is never worse than the legacy hub itself, and it stops once we know better. |

Most such files are now [checked first](bugs/library_whole_download_unverified.md), since the clients that fetch whole files as ranges wait much longer than 10 s.

**A grant outlives the right that earned it.** Someone who was offered a file's chunks can name them
after losing access. Checking the source again at each use would cost a read for each pack of every
upload, and it would protect nothing: while they had access, one call to `duplicate` would have given
them the whole repository for good.

**An upload may rely on damage that nobody has found yet.** We flipped a bit in a pack, and uploaded
a new version of its file. That was acknowledged, and could not be read. To prevent it, every upload
would have to read back all that it deduplicates against. The read fails and never gives wrong bytes;
from then on, or once the scrub has passed, nothing new relies on that pack, and uploading again heals it.
Later we measured that cost, and [made the embedded store pay it](unseen-damage.md).

## What a gateway cannot know

- A legacy token was kept only as a hash. One that was revoked there, and not shown again before the
  hub went off, stayed valid here. [That has been put right](bugs/revoked_on_hub_works_without_hub.md).
- We listed two more here: that a token is read-only, and that `TESSERA_LEGACY_TOKEN` is an ordinary
  user's. That was wrong. Asking for leave to upload changes nothing and [shows both](bugs.md), wherever
  there is a repository to try it on.
- The hub must put its own address in the URLs that it hands out, and not the name that the gateways
  have taken over. Only the links between pages are corrected.
