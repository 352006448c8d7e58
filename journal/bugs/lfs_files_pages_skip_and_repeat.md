# Pages of `lfs-files` skipped and repeated

**How it showed.** With a legacy hub that lists large files in the order of their upload, the library left out some and
listed others twice.

**Found by.** The review of 89b5310.

**Cause.** Our cursor is a hash, and the hub's list was taken to be in the order of hashes. The search for a file's size
took it so too.

**Fix.** A page is the smallest hashes after the cursor in the hub's whole list. The search for sizes goes on until it
has found them all.

**Test.** `pages_have_each_file_once_in_whatever_order_the_hub_lists_them`.

**Cost.** Before the switch each page reads all of the hub's list, which on average is twice as much. It was not
measured.
