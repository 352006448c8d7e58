# A commit of the same title brought a purged file back

**How it showed.** A commit carried a purged file inline, and the legacy hub failed without making it. The next commit left the file out, but had the same
title, as the library's commits do. The purged file was served again.

**Found by.** Not recorded. It came to light during the work on other fixes.

**Cause.** A commit whose outcome is unknown was [looked for](refused_commit_undoes_purge.md) by its branch, its title and its file. The next commit had
inherited the file from its parent, since the legacy hub knows nothing of purges.

**Fix.** At first a namesake took the title from the note before it was sent. That missed one that was already on its way, or was pushed directly.
The two commits can have the same parent, title and tree, so only a mark can tell them apart. Now a commit that carries a purged file has a random one
in the last line of its message, and is looked for by that alone. The line is taken off as the log is read (`legacy/src/http/marks.rs`), so the message
is the user's own through a gateway and after the switch. `models/returns.pml` has the rule.

**Test.** `a_later_commit_of_the_same_title_is_not_taken_for_one_that_never_landed`,
`a_namesake_that_was_on_its_way_is_not_taken_for_a_commit_that_never_landed` and `a_commit_that_brings_a_file_back_keeps_its_own_message`.

**Cost.** The mark shows to whoever reads the legacy hub directly, or through an earlier release, and stays if such a release imports the commit.
A commit that is pushed directly, and ends its message with a line of just that form, is shown and imported without it.
The note has a new last field. A commit that an earlier release sent has no mark, nor has one on a hub that drops messages. Only its own gateway
brings its file back, before it is acknowledged; if that gateway dies, the file stays purged. Forwarded commits make one scan fewer. Time was not measured.
