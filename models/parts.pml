/* An upload of two parts (store/src/parts/digest.rs, keyspace/src/upload.rs). Part 1 is sent twice,
 * part 2 once, and the request to complete twice, at any moments, against a PUT of the same key.
 * A digest is the version of part 1 whose bytes it has seen, and 0 is none.
 * Each -DBUG_* removes one rule, and must break an assertion. */

byte first;               /* the version in part 1's record */
bool second;              /* part 2 has a record, */
byte digest;              /* which has this digest of both parts */
bool completed;           /* in the upload's record */
bool acknowledged;
bool overwritten;         /* a PUT that began after that acknowledgement has written the key */

proctype sendFirst(byte version) { atomic { if :: !completed -> first = version :: else fi } }

proctype sendSecond() {
  byte before = first;                            /* if part 1 is there, this is hashed as it arrives */
  atomic { if :: !completed -> second = true; digest = before :: else fi };
  before = first;                                 /* otherwise it is read back, perhaps much later */
  atomic { if :: second && before -> digest = before :: else fi }
}

proctype complete() {
  byte listed, hashed;
  atomic {
    first && second;
#ifndef BUG_COMPLETION_FORGOTTEN
    if :: completed -> goto done :: else fi;
#endif
    listed = first };
  hashed = digest;                                /* a scan of many parts is no snapshot */
#ifdef BUG_ANY_DIGEST_TRUSTED
  if :: !hashed -> hashed = listed :: else fi;
#else
  if :: hashed != listed -> hashed = listed; digest = hashed :: else fi;
#endif
  atomic {
    if
#if !defined(BUG_COMMIT_IGNORES_THE_UPLOAD) && !defined(BUG_COMPLETION_FORGOTTEN)
    :: completed
#endif
    :: else -> assert(hashed == listed); assert(!overwritten); completed = true
    fi };
done: acknowledged = true
}

proctype put() { atomic { acknowledged -> overwritten = true } }

init { atomic { run sendFirst(1); run sendFirst(2); run sendSecond(); run complete(); run complete(); run put() } }
