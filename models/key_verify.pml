/* What freeze.pml leaves out: a legacy bucket that answers falsely once, a write that passes the gateways
 * by, and `verify`. The key was acknowledged before the freeze, and no client of ours writes it after.
 * The switch misses it only if it was written directly, also when no listing shows it and a gateway
 * wrote it. If `verify` passes, we have what the bucket has.
 * Each -DBUG_* removes one rule. */
#define ABSENT  0
#define OLD     1
#define DIRECT  2
#define GARBLED 3                 /* other bytes, under the ETag of OLD */
#define NONE    4

byte bucket = OLD, record = NONE;
bool noted, etagIsMd5, switched, lied, wroteDirectly;
bool copied, deletionNoted;       /* we hold its bytes; the noted write was a deletion */
bool unlisted, traced;            /* no listing shows it; a gateway's write of it has left a trace */

inline head(seen) { atomic { if :: seen = bucket :: !lied -> lied = true; seen = ABSENT fi } }
inline list(seen) { atomic { if :: unlisted -> seen = ABSENT :: else -> head(seen) fi } }
inline get(seen) {
  atomic { if :: seen = bucket :: !lied -> lied = true; if :: seen = ABSENT :: bucket == OLD -> seen = GARBLED fi fi }
}

proctype worker() {
  byte listed, got;
again:
  if
  :: noted && copied && !deletionNoted ->
     if :: get(got) :: got = ABSENT fi;          /* it may be denied and unlisted for any time */
#ifndef BUG_VANISHED_KEY_TAKEN_FOR_DELETED
     if :: got == ABSENT -> goto again :: else fi
#endif
  :: noted && (!copied || deletionNoted) ->
     get(got);
#ifndef BUG_ABSENCE_ASKED_ONCE
     if :: got == ABSENT -> head(listed); if :: listed != ABSENT -> goto again :: else fi :: else fi
#endif
  :: else ->
     list(listed);
#ifndef BUG_ONE_LISTING_IS_PROOF
     if :: listed == ABSENT -> list(listed) :: else fi;
#endif
     if :: listed == ABSENT && traced -> get(listed); if :: listed == ABSENT -> head(listed) :: else fi :: else fi;
     if :: listed == ABSENT -> goto finish :: else fi;
     get(got);
#ifndef BUG_LISTED_KEY_TAKEN_FOR_DELETED
     if :: got == ABSENT -> goto again :: else fi
#endif
  fi;
#ifndef BUG_ETAG_NOT_COMPARED
  if :: got == GARBLED && etagIsMd5 -> goto again :: else fi;
#endif
  record = got;
  assert(wroteDirectly || record == OLD || !etagIsMd5 && record == GARBLED);
finish:
  assert(wroteDirectly || record != NONE);
  switched = true
}

proctype direct() { atomic { wroteDirectly = true; if :: bucket = DIRECT :: bucket = ABSENT fi } }

proctype verify() {
  byte before, listed, got;
  atomic { switched -> before = bucket };
  list(listed);
#ifndef BUG_VERIFY_LISTS_ONCE
  if :: listed == ABSENT && record == NONE -> list(listed) :: else fi;
#endif
  if :: listed == ABSENT && record == NONE && traced -> listed = bucket :: else fi;   /* a HEAD, then a GET */
#ifndef BUG_TOMBSTONE_IS_BELIEVED
  if :: listed == ABSENT && record == ABSENT -> listed = bucket :: else fi;
#endif
  if
  :: listed == ABSENT && (record == NONE || record == ABSENT) -> goto pass
#ifdef BUG_ONLY_THE_LISTING_COMPARED
  :: listed == ABSENT && record != NONE && record != ABSENT -> goto pass
#else
  :: listed == ABSENT && record != NONE && record != ABSENT -> head(listed)
#endif
#ifdef BUG_ONLY_RECORDS_COMPARED
  :: listed != ABSENT && record == NONE -> goto pass
#endif
  :: else
  fi;
  if
  :: listed == (record == GARBLED -> OLD : record) ->
#ifndef BUG_BYTES_NOT_COMPARED
     if :: !etagIsMd5 -> get(got); if :: got != record -> goto fail :: else fi :: else fi
#else
     skip
#endif
  :: else -> goto fail                            /* or, if a late write explains it, it reports it */
  fi;
pass:
  assert((record == NONE -> ABSENT : record) == before || before != bucket);
fail: skip
}

init {
  atomic {
    if :: noted = true :: noted = true; copied = true :: noted = true; copied = true; deletionNoted = true :: skip fi;
    if :: etagIsMd5 = true :: skip fi;
#ifdef BUG_WRITE_LEAVES_NO_TRACE
    if :: unlisted = true :: skip fi;
#else
    if :: unlisted = true; traced = true :: skip fi;
#endif
    if :: bucket = ABSENT; wroteDirectly = true :: skip fi;      /* so a direct write may add the key */
    run worker(); run verify();
    if :: run direct() :: skip fi }
}
