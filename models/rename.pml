/* The rename of a switched repository (hub/src/rename.rs, catalog/src/rename.rs). The old name and the
 * new lie in two partitions. A client writes twice, by either name, and another reads; two requests and
 * the collector settle what they find; somebody takes the new name; and a backup runs. The renamer may
 * stop for ever at any step. A repository's contents are the number of writes that it has had.
 * Each -DBUG_* removes one rule, and must break an assertion. */

mtype = { alive, fenced, moved, pending, named, abandoned };
mtype old = alive, copy = pending;
byte inOld, inCopy, acknowledged;
bool taken;               /* another repository has the new name */
bool noted;               /* the rename has been noted since the backup last set out to copy both */

inline lookUp() {
  do
  :: old != fenced -> break
  :: old == fenced ->
#ifndef BUG_LIFTED_BEFORE_ABANDONED
     atomic { if :: copy == pending -> copy = abandoned :: else fi };   /* its timer may fire at any time */
#endif
     if
     :: copy == named ->
#ifndef BUG_BACKUP_NOT_TOLD
        noted = true;
#endif
        atomic { if :: old == fenced -> old = moved :: else fi }
     :: else -> atomic { if :: old == fenced -> old = alive :: else fi }
     fi
  od
}

proctype rename() {
#ifdef BUG_COPIED_BEFORE_THE_FENCE
  inCopy = inOld; old = fenced;
#else
  old = fenced; inCopy = inOld;
#endif
#ifndef BUG_BACKUP_NOT_TOLD_OF_THE_NAMING
  noted = true;
#endif
  atomic { if :: copy == pending && !taken -> copy = named :: else fi };
  lookUp();
  assert((old == moved) == (copy == named))
}

proctype write() {
  if
  :: lookUp();
#ifdef BUG_WRITE_IGNORES_THE_FENCE
     atomic { old != moved -> inOld++; acknowledged++ }
#elif defined(BUG_FENCE_TAKEN_FOR_A_DELETION)
     atomic { if :: old == alive -> inOld++ :: else fi; acknowledged++ }   /* a deletion does a purge's work */
#else
     atomic { old == alive -> inOld++; acknowledged++ }
#endif
  :: atomic { copy == named -> inCopy++; acknowledged++ }
  fi
}

proctype read() {
  byte before, found;
  before = acknowledged;
  if
  :: atomic { old == fenced -> found = inOld };   /* a download, which then looks at the heir */
     if
#ifdef BUG_FENCED_NAME_IS_READ
     :: assert(found >= before)
#endif
     :: copy == pending -> assert(found >= before)
     :: copy != pending
     fi
  :: skip
  fi;
  lookUp();
  if
  :: atomic { old == alive -> assert(inOld >= before) }
  :: atomic { old == moved -> assert(copy == named) }
  :: atomic { copy == named -> assert(inCopy >= before) }
  fi
}

proctype collect() {
#ifdef BUG_FENCED_IS_CLEARED
  old != alive -> inOld = 0
#else
  lookUp(); old == moved -> inOld = 0
#endif
}

proctype create() { atomic { copy != named -> taken = true } }

/* In a restored store, a fence is lifted unless that store has the named copy. Other renames may have
 * either partition copied again by itself. */
proctype backUp() {
  mtype oldThen; bool hasCopy;
both:
  noted = false;
  if
  :: oldThen = old; hasCopy = (copy == named)
  :: hasCopy = (copy == named); oldThen = old
  fi;
look:
  if :: noted -> goto both :: else fi;
  if
  :: assert((oldThen == fenced) || (oldThen == moved) == hasCopy)
  :: if :: oldThen = old :: hasCopy = (copy == named) fi;
#ifdef BUG_EARLIER_NOTES_FORGOTTEN
     noted = false;
#endif
     goto look
  fi
}

init { atomic { run rename(); run write(); run write(); run read(); run collect(); run create(); run backUp() } }
