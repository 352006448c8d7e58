/* The rejected design: the bucket keeps authority over a key until its repository is copied, sealed
 * and switched. Two writes of any kind, and a reader and two workers that never stop.
 * Any process may stall for ever between two steps, which also stands for a crash.
 * With no flag, this is that design with its gaps closed. Each -DGAP_* is a reading that its text
 * allowed, each -DBUG_* removes a rule that it had, and each -DLIMIT_* asks for more than it can give. */
#include "../../../models/history.h"

mtype = { Legacy, Sealed, Switched };

mtype state = Legacy;
byte sealer;              /* whose seal it is; stands for the revision of the repository's record */
bool copied;              /* the one listing has been made, and its keys copied */
byte bucket;              /* the key's version in the bucket */
byte record = NONE;       /* and in Tessera, where ABSENT is a tombstone */
byte unchanged;           /* bit w: the record still has the revision that worker w read */
byte open, landed, cancelled;   /* bit i: the note of write i */
byte failed;              /* bit i: the forward of write i timed out, and its client got a 503 */

#define CURRENT (record == NONE -> ABSENT : record)

#ifdef GAP_CONDITION_ON_THE_BUCKET_ALONE      /* "the version that they saw" is If-Match on the GET */
#define SAME_RECORD true
#else
#define SAME_RECORD (had -> unchanged & w : record == NONE)
#endif

#define store(version) record = version; unchanged = 0

proctype write(byte i) {
  bool held;
  atomic {
    chooseKind(i); begin(i, failed);
    if
#ifdef BUG_NOTE_UNDER_A_SEAL
    :: state != Switched ->
#else
    :: state == Legacy ->
#endif
#ifdef GAP_ONE_NOTE_FOR_A_KEY                 /* a second write replaces the first one's note */
       open = 0; landed = 0;
#endif
       open = open | BIT(i)
    :: state == Switched -> goto own
    fi };
#ifdef LIMIT_LATE_FORWARD_IS_IMPORTED         /* over a write that began after its 503 */
  if :: failed = failed | BIT(i) :: skip fi;
#endif
  atomic { held = HOLDS(i, bucket); bucket = (held -> VALUE(i) : bucket) };   /* however late */
  atomic {
    if
    :: open & ~failed & BIT(i) -> open = open & ~BIT(i); landed = landed | BIT(i); answerWrite(i, held)
#ifdef BUG_ACK_THOUGH_CANCELLED
    :: cancelled & BIT(i) -> answerWrite(i, held)
#endif
#ifdef BUG_412_IS_NOT_A_READ
    :: cancelled & BIT(i) && !held -> answerWrite(i, held)
#endif
#ifdef LIMIT_COMPLETING_TWICE                 /* the client repeats Complete after its 503 */
    :: cancelled & BIT(i) && kind[i] == PUT -> goto own
#endif
    :: else
    fi;
    held = false; goto done };
own:
  atomic {
    state == Switched -> held = HOLDS(i, CURRENT);
    if :: held -> store(VALUE(i)) :: else fi;
    answerWrite(i, held); held = false };
done: false
}

proctype read() {
  byte got;
#ifdef LIMIT_LATE_FORWARD_IS_IMPORTED
  state == Switched;
#endif
  end: do
  :: atomic { begin(READ, 0); got = bucket };
     atomic {
       if
       :: state == Legacy
#ifdef BUG_READ_UNDER_A_SEAL
       :: state == Sealed
#endif
       :: state == Switched -> got = CURRENT
       fi;
       answerRead(got); got = 0 }
  od
}

proctype worker(byte w) {
  byte got, clear; bool had, due;             /* due: the key was noted under this worker's seal */
  end: do
  :: atomic { !copied && bucket == ABSENT -> copied = true }      /* the listing lacks the key */
  :: atomic {
       state != Switched && (!copied && bucket != ABSENT || landed || due) ->
       had = record != NONE; unchanged = unchanged | (had -> w : 0); clear = landed };
     got = bucket;
#ifdef BUG_CLEARS_A_LATER_NOTE
     clear = landed;
#endif
     atomic {
       if
       :: state != Switched && SAME_RECORD ->
          if
#ifdef GAP_NO_TOMBSTONE                       /* a deleted key just has no record */
          :: got == ABSENT -> store(NONE)
#endif
#ifdef BUG_ETAG_IS_A_VERSION
          :: ETAG(got) == ETAG(record)
#endif
          :: else -> store(got)
          fi;
#ifdef GAP_CANCELLED_NOTE_CLEARED             /* as a hub's is, once the key has been read again */
          cancelled = (due -> 0 : cancelled);
#endif
          landed = landed & ~clear; copied = true; due = false
       :: else
       fi;
       got = 0; had = false; clear = 0; unchanged = unchanged & ~w }
  :: atomic { copied && state == Legacy -> state = Sealed; sealer = w; due = false };
     atomic {                                 /* after a wait of any length */
#ifndef BUG_OPEN_NOTES_LEFT
       cancelled = cancelled | open; open = 0;
#endif
       due = open || landed || cancelled }
#ifdef BUG_SWITCH_ON_STATE
     ; atomic { if :: !due && state == Sealed -> state = Switched; sealer = 0 :: else fi }
#endif
  :: atomic { !due && sealer == w -> state = Switched; sealer = 0 }
  od
}

proctype breakSeal() { end: do :: atomic { state == Sealed -> state = Legacy; sealer = 0 } od }

init {
  byte i;
  atomic {
    startWith(bucket);
    run read(); run worker(1); run worker(2); run breakSeal();
    for (i : 0 .. WRITES - 1) { run write(i) } }
}
