# `verify` never copied a lost inline file again

**How it showed.** An object that held an inline file was lost after the import. Every round failed, although the legacy hub still had the
bytes.

**Found by.** The review of 89b5310.

**Cause.** `verify` copied only large files again. An inline file is fetched by commit and path, and it did not remember the commit.

**Fix.** It remembers one commit for each file, and copies either kind again.

**Test.** `an_inline_file_that_was_lost_here_is_copied_again`.

**Cost.** None.
