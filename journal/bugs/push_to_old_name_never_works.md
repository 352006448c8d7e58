# `push` could not follow a rename

**How it showed.** A push to a renamed repository's old name sent all its chunks, and then said that the hub's answer was garbled, each time
that it was run.

**Found by.** The review of 89b5310.

**Cause.** A commit's body is streamed, so the HTTP library did not follow its 307, and the client read the redirect as a success.

**Fix.** The client follows such a redirect itself, within the same server, and reports any other. It also creates a repository only if that
is missing, and not merely its `main`: a creation would take the old name from the renamed one.

**Test.** `a_push_to_an_old_name_reaches_the_renamed_repository`, in `lab/scenarios/tests/migration/pushing.rs`.

**Cost.** A commit to an old name is sent twice, with its inline files. This was not measured.
