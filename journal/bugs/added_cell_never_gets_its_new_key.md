# An added cell never gets its new key

**Found by.** A test of collection and cells, on real processes.

**How it showed.** A cell was added, its section appended, and its key changed later. Running nodes kept the old key, and failed once that was revoked.

**Cause.** Keys were reloaded only for the buckets that the settings had named at the start, and by their place in the file.

**Fix.** Every open cell takes the keys of the section that has its bucket and endpoint.

**Test.** `an_added_cell_gets_its_own_new_key_wherever_its_section_stands`.
