/* How `verify` tells a direct write from the old object, under a key that a client has written here.
 * No clock takes part, and every process may sleep anywhere. If `verify` passes, no direct write has
 * followed the last write here. Each -DBUG_* removes one rule. */
#define NOT_NAMED 255

byte bucket = 1, changes;         /* the old bucket's ETag with its date, and how often the key was written here */
bool marked[4], frozen, imported, directIsLast;
byte named[4] = NOT_NAMED;

proctype worker() {
  byte seen;
  seen = bucket;
  atomic {
#ifndef BUG_MARKED_AFTER_THE_FREEZE
    if :: !frozen -> marked[seen] = true :: else fi
#else
    marked[seen] = true
#endif
  };
  frozen = true;
  seen = bucket;
#ifndef BUG_OVERTAKEN_IMPORT_IS_MARKED
  if :: changes > 0 -> goto done :: else fi;
#endif
  atomic { if :: !imported -> marked[seen] = true; imported = (changes == 0) :: else fi };
done: skip
}

proctype client() { do :: atomic { frozen && changes < 2 -> changes++; directIsLast = false } :: break od }

proctype direct() { do :: atomic { bucket < 3 -> bucket++; directIsLast = (changes > 0) } :: break od }

proctype verify() {
  byte round, seen, changed;
  changes > 0;
  do
  :: round < 2 ->
     round++;
#ifdef BUG_CHANGE_READ_BEFORE_THE_OBJECT
     changed = changes; seen = bucket;
#else
     seen = bucket; changed = changes;
#endif
     atomic {
       if
       :: marked[seen] || named[seen] != NOT_NAMED && named[seen] != changed ->
          assert(!directIsLast || seen != bucket)
       :: else -> if :: named[seen] == NOT_NAMED -> named[seen] = changed :: else fi
       fi }
  :: else -> break
  od
}

init { atomic { run worker(); run worker(); run client(); run direct(); run verify() } }
