# A salvage of an old name said that nothing was lacking, and undid acknowledged commits

**How it showed.** A copied repository was renamed on the legacy hub before its switch, a gateway acknowledged a commit under the new name, and the hub lost the repository.
`migrate salvage` of the old name needed no `--accept-loss`, counted 0 commits, and served the overwritten file.

**Found by.** A tester of the fixes.

**Cause.** Losses were counted from the records of the salvaged copy alone. Those of the new name lie in another incarnation.

**Fix.** The commits, branches and tags of the copies under the repository's other names count too, whether those are live or set aside (`migration/src/salvage.rs`).

**Test.** `a_copy_that_lacks_writes_to_its_new_name_is_not_called_whole` and `a_copy_is_whole_if_nothing_was_written_to_its_new_name`.

**Cost.** A salvage scans those copies. Which name came later may be unknown, so it can count too many refs, and then needs `--accept-loss`: for example one that was deleted
on the hub directly after the rename, or one that either name has deleted and the other has made.
