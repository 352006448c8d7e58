# Pulls of migrating files waited for a lost server's writes

**How it showed.** In `measure lost-machine`, pulls at sound gateways waited 5.3 s in `file_check` after a server was killed, and 1.8 s after one froze.

**Found by.** That measurement. Its longest pushes took 6.6 and 2.5 s, which suggested that the pulls were waiting for writes.

**Cause.** An import that cannot write keeps its file's blocks, so a few of them use up the readings' memory. Other readings then drop their blocks before the verdict.
A range whose blocks had gone waited up to 10 s for the import to make a root, so as to spare the legacy hub a second read. So it waited for the stalled write.

In virtual time, ten files of 64 MiB were pulled 0.2 s apart while each import stalled for 5 s. Five ranges took 0.10 s, and five took 5.10 s.

**Fix.** A range waits for the root only as long as it has waited for the verdict, and at least 0.3 s, counted from the import's last step. It is then fetched again, and compared with the reading.
A large file's range so still waits, and a small one's costs the hub one more read.

**Test.** `no_range_waits_a_second_for_an_import_whose_writes_have_stalled`.

**Not shown.** The measurement was not repeated on a quiet machine, so it may have other causes too. One try at a load of 90 to 140 had no pull on time even before the fault.
Two more waits were found by reading, and left. A reading past 128 MiB that lacks memory waits up to 2 s for its import. And a range whose reading is lost sends nothing until the next one has its verdict.
Why a write took 6.6 s after a kill was not traced.
