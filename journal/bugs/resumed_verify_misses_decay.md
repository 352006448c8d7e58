# A `verify` that went on with an interrupted one missed decay in between

**How it showed.** The only node was killed in a round, after that had read a file. One bit of the file's pack changed, and the node was
started again. The next `verify` said that the legacy hub could be turned off.

**Found by.** Not recorded. It came to light during the work on other fixes.

**Cause.** A round that replaced an unfinished one counted that one's reads as its own, however long the workers had been stopped.

**Fix.** That exception is gone. The round that releases the hub counts only reads that began in it, so it notices all damage that was there when
the command was given. A limit on the break's length, or a watch on the workers, would only have narrowed the gap. A worker that is killed still goes on from the
middle of its file, within one round.

A file that decays between its import and its switch, or that an earlier release imported, switches without being read again. Nothing is lost by that. A read of the damaged part
fails and never gives wrong bytes, the hub keeps its own copy, and `verify` copies the file again before it releases the hub.

**Test.** `a_run_that_follows_an_interrupted_one_notices_decay_in_between` and `a_file_that_decays_before_its_switch_is_not_lost`, in
`lab/scenarios/tests/migration/rereading.rs`.

**Cost.** If the command is interrupted, the next one reads again what had been read, unless it is given `--trust-earlier-reads`. With that flag no file is read
twice, whether or not the workers had finished. The round's record keeps an unused field.
