# Tests that draw their own steps

**The problem.** Release 0.4 passed 3,011 tests and a record of 413,716 requests with over a hundred bugs in place. Those checks strike the system with faults, under simple requests.
The bugs needed no fault, but an odd input, two features in a row, or more load than the system could carry. So we added tests of those three kinds, in `lab/scenarios/tests/random`. None has a scripted step, and all use only the programs' interfaces, so `TESSERA_BINARIES` runs them on any release.

| Test | What is drawn | On 0.4 | After the first fixes |
|---|---|---|---|
| A life | 30 steps from 20 kinds, such as pushes with odd dates, squashes, duplicates, exports and restores | 4 of 6 seeds fail. In three, a stranger reads a commit that was dropped after a squash. | 40 seeds showed no bug |
| Pointers | 120 texts that are nearly pointers, against `git lfs ls-files` | Both seeds fail | 30 seeds pass |
| Ignore rules | 20 pairs of files, against `git ls-files`, for a push and for preupload | All 3 fail, on braces | 30 seeds pass |
| Shallow clones | A history with merges, and 8 series of fetches, against git's own server | All 6 fail | See below |
| A crowd | 60 clients, and which limits are at their least, on disks that write 2 MB/s | Work stands still in the seed with the default memory | Passes |
| A crowd that fills the disks | The same | Passes | Passes |

Attributes are compared with `git check-attr` in `crates/git/tests/git/attributes.rs`, which runs in the process and so cannot run on 0.4. Torture also has a run with the least memory. The simulation has none.

## What we got wrong

- **`git lfs pointer --check` is the wrong judge.** It reads the first 1,024 bytes, so it accepts a pointer with a long blank tail, which git-lfs neither pushes nor fetches. We follow what it pushes.
- **We do not match git in 3 of 30 seeds of shallow clones, and keep it so.** Twice both clones had the same commits, and only git's was still marked shallow. Once git cut a branch short at an end that lay behind another, which [we leave out on purpose](bugs/shallow_since_clone_cannot_fetch_a_merged_branch.md). After a limit by date or ref, the test therefore lets ours keep more.
- **Five of the life's first failures were the laboratory hub's.** It adds no LFS rule for a new path, resets modes, and has no route for visibility. Those steps now wait for the switch, so the test says nothing of them before it.
- **The crowd first passed on 0.4.** With little memory for uploads, the queue at the disks never forms. One limit shields the next, so each is now drawn apart.
- **A slow link is not a slow disk.** We first slowed the disks with a relay that queues 2 MiB for each connection. Then 50 uploads finished none in 30 s, on both builds. Probes probably wait in that queue until the disk counts as silent. We did not trace it, and it is a known issue.
- **Whole pushes are too coarse a measure of steady work.** The crowd failed once in the suite, with the least memory and parts of 1 MiB: no push ended for 20 s. In three traced runs the disks took about 1.6 packs a second throughout, while the last pushes took turns with their parts and ended together, with gaps of up to 15 s. With small parts, a new pack now counts as work too. A second reader found that looser, since packs that are written again would count, and one of 0.4's two failures was that seed. So the test also bounds what the disks hold, at four times the bytes that were offered. They held 2.6 to 2.9 times as much. It still does not see each part's acknowledgement, which the reader asked for too.
- **Counting each file on the disks was too strict.** A refused write leaves a stray copy. The test looks for the bytes of acknowledged files.

## What a life does not check

A prune by count may spare an old file, so the model learns from the listing what it took, and insists only that it took nothing that a ref has. No rename, squash, duplicate or collection falls between a backup and its restore. A life has one client at a time, and no fault.
