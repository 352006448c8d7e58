# An undelete forgot listings, and uploads that awaited their commit

**Found by.** A test of features in a row, on `673b733c`.

**How it showed.** A cleanup listed `lfs-files`. The repository was deleted and undeleted, and its owner went back to older weights. The cleanup's purge then took them from `main`, where it should have got a 409.

**Cause.** A rename, an undelete and a duplicate each had a handwritten list of tables, and so did clearing. The undelete's lacked `listed-paths`, `listed-refs`, `uploaded-again` and `returned`.

**Fix.** Each table of a repository names its [fate](../table-fates.md) where it is declared, and those operations go through the declared tables.

**Test.** `an_undelete_keeps_listings_and_uploads_that_await_their_commit`.
