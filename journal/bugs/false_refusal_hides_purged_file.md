# A commit that the legacy hub makes and yet refuses was shown without its purged file

**How it showed.** A commit carried a purged file inline. The legacy hub made it, and answered 400. Its other file could be read, and that one got a 404.
The switch was then blocked as `pushed-after-purge`, until the file was uploaded again.

**Found by.** Not recorded. It came to light during the work on other fixes.

**Cause.** A refusal was believed, so the gateway deleted the file's [note](refused_commit_undoes_purge.md) and its record of having sent the commit.
The commit then looked like a direct push. Without a purged file, such a commit is shown whole.

**Fix.** Before it deletes the notes, the gateway looks for the commit's [mark](racing_namesake_undoes_purge.md) in the branch's log. If it is there,
the files come back, and the sender gets a 503 that calls the outcome unknown. If the log cannot be read, the notes stay for the next reader.
At first the log was asked for by the branch's name alone, so a tag of that name or one stale answer hid the commit, from readers too. Now the log of the
head in the list of refs is searched as well. A hub that hides the commit both ways at that moment is still believed.

**Test.** `a_commit_that_the_legacy_hub_makes_and_yet_refuses_has_its_purged_file` and
`a_marked_commit_is_found_although_a_tag_or_a_stale_log_hides_its_branch`.

**Cost.** Up to three more requests to the hub for a refused commit that carries a purged file. It was not measured.
