# An upload of 150 MiB was asked for in one request

**How it showed.** Behind an edge that takes 100 MB, where the legacy hub had asked for parts of 50 MB, such uploads failed from the cut-in on.

**Found by.** A test of the product as an operator would set it up.

**Cause.** A file was sent whole up to four parts, or 256 MiB. Parts also grew past 100 MB in a batch of over 410 GB.

**Fix.** Any file of over one part is asked for in parts. The legacy hub is asked once how it would take a file of that length, and a shorter part of its own is stored and used from then on.
Parts grow only for a file of over 4,096 parts, or a batch of over 32,768.

An earlier attempt at that was undone, after three torture runs failed (seeds 2011929376, 1416027186 and 504639828): a file that is cut at its seams gets another Xet hash than a client would give it.
So completing now cuts again, from the chunk before each seam until a boundary falls on an old one (`store/src/parts/ends.rs`). To cut the whole file again would have been shorter to write, and would read all of it.

**Test.** `a_file_of_more_than_one_part_is_asked_for_in_parts`, `parts_are_no_longer_than_the_hubs_own_even_once_it_is_off` and `a_file_that_gets_its_root_from_parts_is_cut_as_if_it_had_come_whole`.

**Cost.** Each seam takes about two reads of up to 512 KiB, and leaves a few chunks as garbage. A run of one repeated byte stays out of step to its end, so files of over 256 MiB are not cut again, as before. Nor are S3's.
A batch with a file of over 4 MiB reads one more record. Not measured.
