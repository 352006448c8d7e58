# A push committed a checkpoint that was being written through memory

**How it showed.** A writer mapped its file, closed the descriptor and filled half of it. The push committed a file whose second half was
zeros.

**Found by.** The review of 89b5310.

**Cause.** The push looked only at descriptors.

**Fix.** It also looks for shared, writable mappings. It does so before it reads the files too, because writing to a mapped page need not
change a file's times. A writer that has the file under another of its hard links is found too.

**Test.** `a_push_commits_nothing_while_a_writer_has_only_a_mapping` and
`a_push_commits_nothing_while_a_file_is_written_under_another_name`.

**Cost.** A push of large files reads the memory maps of the user's processes twice. This was not timed.
