# Deep folders filled a worker's memory

**How it showed.** A commit of 200 paths, each in 500 folders, made a worker take 300 MiB.

**Found by.** The review of 89b5310.

**Cause.** The hub lists each folder with its whole path, and the worker gathered every page before it dropped them.

**Fix.** They are dropped page by page. The same import now takes 19 MiB.

**Test.** `a_listing_keeps_no_folder_in_memory`.

**Cost.** None.
