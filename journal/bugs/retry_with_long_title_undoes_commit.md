# A folder's retry undid a later commit if its message had several lines

**How it showed.** Before the switch, on a git hub, `upload_folder` had a message of two paragraphs. Its reply was lost, a correction was acknowledged, and the retry put the older file back.

**Found by.** A tester of the clients.

**Cause.** The [first try](retried_folder_upload_undoes_commit.md) was sought by the whole message, and git gives back only its start as the title.

**Fix.** The first line, or the first paragraph as one line, counts too (`hub/src/idempotency.rs`).

**Test.** `a_title_is_known_by_what_git_keeps_of_it`.

**Cost.** None.
