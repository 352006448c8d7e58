# A squash left force-pushed commits public

**Found by:** a test of git with real processes.

**How it showed:** A secret was taken back by a forced push and a squash, as the manual says. A stranger could still read it by its id.

**Cause:** The API guessed what was dropped from the heads that had the squashed tree, while git served only what refs reach. A file's hash and its URLs were not judged at all, and the squashes of 0.3 had left no mark.

**Fix:** Once a repository has had a squash, a reader gets only what a ref reaches (`catalog/src/dropped.rs`). That holds for ids, for the LFS batch, for Xet, for copies of files, and at each use of a URL. A node remembers what is reached, and reads the refs again before it refuses. The repository's own record says whether it was squashed, so others pay no read. At level six, one scan marks what earlier releases have squashed.

**Test:** `a_squash_hides_what_forced_pushes_have_dropped` in `lab/scenarios/tests/migration/git_squashes.rs`, `only_writers_get_a_dropped_file_by_its_hash_or_an_earlier_url` in `lab/scenarios/tests/collection/removals.rs`, and `crates/catalog/tests/catalog/squashes.rs`.

**Rejected:** remembering what is dropped, which misses a commit that is stored later and refuses one whose ref a recovery brings. Looking for old squashes at each read by id would add a round trip to every cold download.

**Costs:** readers of a squashed repository lose the commits of its deleted branches. Its downloads read two more records for each file in each second, and each node walks its reachable trees once after each push, squash or change of refs. A squash waits a second for other gateways. None of this was timed.

**What remains:** a restore from before a squash undoes it.
