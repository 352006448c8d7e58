# A live file's reader got the error of another reader

**How it showed.** A file was purged and swept while it was being read. The reader of a live file that shared some of its chunks joined the same
fetch, and failed with it.

**Found by.** The review of 89b5310.

**Cause.** Neighbouring chunks are fetched together, and one that was swept or damaged failed them all.

**Fix.** Each chunk that is present and sound is handed on. Only the others are tried again, and only their readers get the error.

**Test.** `a_reader_does_not_get_the_error_of_one_whose_fetch_it_has_joined`.

**Cost.** None.
