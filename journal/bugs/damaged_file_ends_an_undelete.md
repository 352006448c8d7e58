# One damaged file keeps a deleted repository from coming back (open)

**How it showed.** `undelete` refused a repository with one missing object. The guide said to upload the file again, but a deleted repository takes no upload, and making its name again ends the undelete for good.

**Found by.** A test of the operator's tools.

**Cause.** A repository comes back whole or not at all, and only an upload to the same repository heals a file.

**Fix.** None was made, since leaving a file out needs the operator's consent, and so a new option. A block gives that consent already, and the guide now says so.

**Test.** `damaged_file_ends_an_undelete`, which is expected to fail. It also follows the guide's steps.

**Cost.** None.
