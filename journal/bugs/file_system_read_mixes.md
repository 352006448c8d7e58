# An open file of HfFileSystem can join two versions (open, in narrower forms)

**How it showed.** One open file was read from start to end while its path was overwritten. The reader got the start of one version and the end of another, and no error.

**Found by.** The review of 89b5310.

**Cause.** Each block is a range at the branch's URL, and names no version. Refusing every block of a second version by a cookie also refused a file that was opened anew.

**Fix.** In part (`gateway/src/compat/open_files.rs`). A cookie says of which content the process last read a block. A block of other content gets a 412, unless it starts the file, or a listing
has shown the process that content since. A file takes its size from a listing, so one that was opened without a new listing still has the older version's size, and cannot be trusted either.

**What remains, and why.** Take a process that reads a block, lists the folder again after an overwrite, and reads the next block. It sends the same requests whether it reads on
in the old file or in one that it has opened anew, since opening a file whose folder is listed sends nothing. The first must be refused, and the second served.
We recorded both with release 1.23, and their five requests differed only in the random trace id. The same holds for a seek to the start.
Refusing both would keep a process from ever reading a second version. Nor does the cookie help if blocks of other files have pushed it out, or, before 1.0, if another thread reads on.
An unknown tool that resumes without `If-Range` sends one request, `Range: bytes=N-`, which is also all that an honest reader of a file's end sends. Naming a commit is safe.

**Test.** `an_open_file_does_not_read_on_in_a_newer_version` and `a_file_that_is_listed_again_or_read_from_its_start_is_the_newer_version` in
`lab/scenarios/tests/clients/overwrites.rs`. `nor_does_it_read_on_once_its_folder_has_been_listed_again` is expected to fail.

**Cost.** Up to 16 cookies. A process that opens an overwritten file by an old listing, and begins in its middle, is refused once, although the size may be the same. Before 1.0, so is
[a thread that lists](honest_request_is_refused_once.md), if it read the older version and did not itself list the newer. Not measured.

**A wider refusal was tried, and stops ordinary use.** A proxy refused every range from the middle of a path that had just been overwritten. A new process of 0.36 or 2.10 then could not read the end of that file with `HfFileSystem`, as every reader of Parquet does. Without the proxy it could. The same rule would be needed for `reopened_file_is_cut_off`, whose block even starts the file.
