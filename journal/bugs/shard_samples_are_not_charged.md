# A shard of a megabyte took over a gigabyte

**How it showed.** A shard of 8,000 files, each of 2,048 tiny chunks that were chosen to be sampled, raised a node's memory by 1.2
GiB.

**Found by.** The review of 89b5310.

**Cause.** Each file's samples are kept until the whole shard has been verified, and they were neither bounded nor charged. Had
the shard been accepted, each would also have become a hint in the metadata.

**Fix.** A file has at most 64 samples, and one more for each 4 MiB. They are charged to the request together with its manifest.
An upload of a whole file forgets the hints that it has read for any other chunk, which had grown with all that it sent.

**Test.** `a_small_file_gets_few_hints_whatever_chunks_it_chooses`, `the_samples_of_a_shards_files_are_charged` and
`only_the_hints_of_a_files_samples_are_remembered`.

**Cost.** A real file has about 16 samples and one more for each 64 MiB, so it loses none, and is charged 256 bytes for each.
