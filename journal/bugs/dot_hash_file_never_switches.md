# A file named `.#train.py` read as a 404, and blocked its repository for ever

**How it showed.** A commit of an editor's lock file was acknowledged, and the file was then a 404. The import blamed the hub, and nothing
could waive that. `%2F` and `.?/hidden.txt` did the same.

**Found by.** The review of 89b5310.

**Cause.** The guard that keeps a URL within its repository refused whatever a proxy might read as `..`, as `.` or as nothing. Only the
first can lead anywhere else.

**Fix.** For paths, the guard now refuses only what could be read as `..`, and text that is still changed by a fourth decoding. Revisions
keep the old rule. What it refuses is refused at the commit too, with a 400, until the repository has switched.

The guard also sees through disguises that it had always missed: tabs and line breaks, which parsers of URLs drop, `%u002e`, overlong UTF-8,
and the dots and slashes that Unicode normalises. `crates/legacy/tests/awkward_hubs.rs` tries them. No real proxy was seen to be fooled.

A small file that is on the hub under such a name blocks the switch as `file-name`, unless the same bytes are imported from another path
along with it. A waiver gives it a tombstone, so that it is hidden as a purged file is. A large file is copied by its hash, and needs no
waiver. A folder of such a name is listed with its parent.

**Test.** `a_name_that_cannot_lead_out_of_its_commit_is_read_and_migrated` and
`a_name_that_could_climb_is_refused_or_else_blocks_by_name_until_waived`, in `lab/scenarios/tests/migration/odd_paths.rs`.

**Cost.** A name such as `..;a` cannot be committed before the switch. One that was pushed to the hub directly gets a 409 through a
gateway until then, which takes one more request to tell from a 404. No format changed.
