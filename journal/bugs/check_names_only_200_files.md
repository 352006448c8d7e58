# `check` names only 200 files of a repository

**Found by.** A test of collection and cells, on real processes.

**How it showed.** Of 260 damaged files, every check named the same 200.

**Cause.** The report had the bound of the record that keeps a partition's findings.

**Fix.** Only the record has that bound. A check names up to a million files, and says how many more there are.

**Test.** `a_check_names_more_files_than_a_partitions_record_holds`.

**Cost.** Some 300 bytes of memory for each damaged file.
