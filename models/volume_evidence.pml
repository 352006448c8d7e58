/* When a copy of a volume counts. It continues volume.pml, from an object that all three holders have acknowledged.
 *
 * Twice, any disk restarts and may have lost the object. A worker compares a disk with the others, each of which may
 * fail to answer, and mends it, which may fail. It stores a doubt for what it could not prove, and then the start
 * that it has compared. It may also try a doubt again, and may die at any step. Two workers run at once.
 *
 * A copy that has no doubt, and whose disk's start is the compared one, must have the object. Each -DBUG_* breaks that. */
#define IN(set, d) ((set >> d) & 1)

byte has = 7, doubted, restarts;
byte start[3], compared[3];
byte raisedSince[2];                         /* for each worker, the doubts whose version has changed under it */

#define COUNTS(d) (compared[d] == start[d] && !IN(doubted, d))

inline raise(d) { doubted = doubted | 1 << d; raisedSince[0] = raisedSince[0] | 1 << d; raisedSince[1] = raisedSince[1] | 1 << d }

inline list(d) {
  atomic { if :: heard = heard | 1 << d; listed = listed | has & 1 << d :: skip fi }
}

/* The evidence is read before the listings, and the witness's start after them. */
inline readEvidence() { trusted = COUNTS(0) | COUNTS(1) << 1 | COUNTS(2) << 2; starts = start[0] + start[1] * 4 + start[2] * 16 }
#ifdef BUG_WITNESS_MAY_HAVE_RESTARTED
#define IS_WITNESS(d) IN((heard & trusted), d)
#else
#define IS_WITNESS(d) (IN((heard & trusted), d) && (starts >> 2 * d & 3) == start[d])
#endif

proctype worker(byte me) {
  byte d, seenStart, heard, listed, trusted, starts;
  bool passes;
  atomic { select(d : 0 .. 1); seenStart = start[d]; raisedSince[me] = 0; readEvidence() };
#ifdef BUG_COMPARED_BEFORE_THE_DOUBTS
  compared[d] = seenStart;
#endif
  list(0); list(1); list(2);
  atomic {
#ifdef BUG_EVIDENCE_READ_LATE
    readEvidence();
#endif
#ifdef BUG_ANY_WITNESS
    passes = IN(heard, d);
#else
    passes = IN(heard, d) && (heard == 7 || IS_WITNESS(0) || IS_WITNESS(1) || IS_WITNESS(2));
#endif
    heard = 0; trusted = 0; starts = 0 };
  atomic {
    if
    :: listed && !IN(listed, d) -> has = has | 1 << d
#ifdef BUG_FAILED_CHECK_COUNTS
    :: listed && !IN(listed, d)
#else
    :: listed && !IN(listed, d) -> passes = false
#endif
    :: else
    fi;
    listed = 0 };
  atomic {
    if
    :: !passes -> raise(d)
#ifdef BUG_DOUBT_ENDS_UNCONDITIONALLY
    :: passes -> doubted = doubted & ~(1 << d)
#else
    :: passes && !IN(raisedSince[me], d) -> doubted = doubted & ~(1 << d)
#endif
    :: passes
    fi;
    passes = false };
#ifdef BUG_LATEST_START_IS_RECORDED
  atomic { compared[d] = start[d]; d = 0; seenStart = 0 }
#else
  atomic { compared[d] = seenStart; d = 0; seenStart = 0 }
#endif
}

active proctype misfortune() {
  byte d;
end: do
  :: atomic { restarts < 2 -> restarts++; select(d : 0 .. 2); start[d]++; if :: has = has & ~(1 << d) :: skip fi; d = 0 }
  od
}

init {
  atomic { run worker(0); run worker(1) };
end: atomic { COUNTS(0) && !IN(has, 0) || COUNTS(1) && !IN(has, 1) -> assert(false) }
}
