# Some ranges of a huge file on the legacy hub are not verified (open)

**How it showed.** A file of over 256 MiB has rotted on the legacy hub, and has not been copied yet. A range of under 8 MiB is relayed with
the wrong bytes. So is every range if the hub cannot send the file in a minute, and then hf_xet and hf_transfer report success.

**Cause.** The hub has only the whole file's hash, and clients do not wait for a longer read.

**Fix.** None beyond [the check](library_whole_download_unverified.md). Waiting for any size would make a file of 200 GB unreadable until it
was copied. It ends for each file once migration has copied it, or once any whole reading has failed.

**Test.** `no_short_range_of_a_huge_file_is_wrong` in `lab/scenarios/tests/migration/ranges.rs` is expected to fail.

**Cost.** None.
