# A commit that users had pinned vanished without a word

**How it showed.** An owner had squashed her history, and the hub went on serving an old commit by its id, also through gateways. It was a 404
after the switch, and `verify` said that the hub could be turned off.

**Found by.** The review of 89b5310.

**Cause.** The import follows refs, and no route lists the commits that no ref reaches. Gateways kept no note of those that they served.

**Fix.** A gateway notes each commit that it serves by its id. `verify` fails with `pinned-commit` for each that the hub has and we lack. The
operator tags it on the hub, so that the next `verify` imports it, or waives it. Importing it unasked would let a stranger preserve squashed history.
The switch does not wait, so the commit cannot be read between the switch and that tag. `verify` after `start --no-switch` names it beforehand.
At first one false denial of the commit let `verify` pass, so two routes are now asked. And `paths-info` by a short id left no note.

**Test.** `verify_names_a_commit_that_was_read_by_its_id_and_that_no_ref_reaches` and `one_route_that_denies_a_commit_read_by_its_id_does_not_let_verify_pass`.

**Cost.** A new table, `pinned-commit`, with at most one record for each of the hub's commits. Before the switch, each gateway's first read
of a commit by its id waits for one write to the metadata. If that write fails, the read is still served, and the next one tries again. `verify`
makes two more scans for each repository. This was not measured.
