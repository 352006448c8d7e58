# A prune took weights whose pointer only git-lfs could read

**How it showed.** A pointer with a blank first line, or the oldest version's URL, was served as text. `prune --uncommitted` then took its weights from the head.

**Found by.** A review of our parser against that of git-lfs.

**Cause.** Our parser knew two of three versions, and did not trim the text.

**Fix.** `File::pointed_to_by` follows git-lfs: three versions, white space around the text, keys in their order, extensions, and no other line. Pushes, imports and the API all use it.

**Test.** `git_lfs_takes_the_same_texts_for_pointers` compares 400 seeded texts with `git lfs pointer --check`. Also `a_push_takes_for_pointers_only_what_git_lfs_does`.

**Not mended.** Commits that were pushed before keep the text in the catalog, until the file is pushed again under another name or with a usual pointer.
