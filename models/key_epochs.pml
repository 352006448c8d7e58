/* Commit ids for a bucket's keys (crates/keyspace/src/epoch.rs).
 *
 * Writers overwrite one key, and each may be paused between reading the epoch and committing.
 * Readers take an id, and then read the key under it twice.
 *
 * Checked: an id shows every write that ended before it was asked for, and never shows two values. */
byte open = 1, last_epoch, value, written;

active [3] proctype writer() {
  byte epoch = open;
  atomic {
#ifndef BUG_WRITE_IGNORES_CLOSED_EPOCH
    epoch == open ->
#endif
    value++; written = epoch; last_epoch = epoch
  }
}

active [2] proctype reader() {
  byte id, epoch, least, first;
  atomic { id = last_epoch; epoch = open; least = value }
#ifndef BUG_ID_OF_OPEN_EPOCH
  atomic { if :: id == epoch && open == epoch -> open++ :: else fi }
#endif
  atomic { written <= id -> first = value; assert(first >= least) }
  atomic { written <= id -> assert(value == first) }
}
