/* The retirement of a cell with --give-up (copies/src/give_up.rs, store/src/repair.rs).
 *
 * One pack of two chunks (bits 1 and 2) lies only in that cell, and may have been cut short. The
 * operator runs a check, and gives up what it lists. The cell may find nothing for a while, before and
 * afterwards, and a reader may mark the pack. Another check may have stalled since before the operator's,
 * or begin after the order. The cell may be silent when the order is given, but not for long enough to be lost.
 * A rewrite may fail to be put on the record, and either worker may crash.
 *
 * Once the cell is retired, another holds every chunk that the check did not list.
 * Each -DBUG_* removes one rule, and must break that. */
byte old = 3, moved, listed;    /* sound chunks in the cell, and elsewhere; and those that the check missed */
byte shown;                     /* the record of what has been reported as lost */
byte writer;                    /* stands for its version */
bool damaged, givesUp, failing;
bool whole;                     /* whether the order covers all that the cell holds */

#define READ (failing -> 0 : old)

/* store/src/copies/shown_loss.rs */
inline report(lost) {
  atomic {
    if
    :: (shown | lost) == shown -> if :: shown != lost -> shown = lost; writer = _pid :: else fi; lost = 0
    :: else ->
#ifdef BUG_SHOWN_BEFORE_WITHDRAWING
       shown = lost;
#else
       shown = 0;
#endif
       writer = _pid
    fi
  }
  if
  :: lost != 0 ->
#ifndef BUG_ORDER_STANDS
     givesUp = false;
#endif
     atomic {
       if
#ifdef BUG_STALLED_REPORT_IS_SHOWN
       :: shown = lost
#else
       :: writer == _pid -> shown = lost
#endif
       :: skip
       fi
     }
  :: skip
  fi
}

proctype outage() {
  failing = true;
  if :: damaged = true :: skip fi;
  failing = false
}

proctype check() {
  byte lost;
  lost = 3 & ~READ;
  report(lost)
}

proctype walk() {
  bool mayGiveUp; byte got, mayLose;
again:
  mayGiveUp = givesUp;
  if
  :: READ == 3 -> moved = 3; goto retire
  :: else -> damaged = true
  fi;
  if :: goto again :: mayGiveUp fi;
#ifdef BUG_ANY_MARK_IS_KNOWN_DAMAGE
  mayLose = (damaged -> 3 : 0);
#else
  mayLose = (whole -> 3 : shown);
#endif
#ifndef BUG_OLD_ORDER_IS_TRUSTED
  if :: !givesUp -> goto again :: else fi;
#endif
  got = READ;
  if
  :: (got | mayLose) != 3 ->
     got = 3 & ~READ;
     report(got);
     goto again
  :: else
  fi;
#ifndef BUG_REMAINS_STAY_BEHIND
  if
  :: moved = moved | got
#ifdef BUG_FAILED_REWRITE_IS_HOPELESS
  :: skip
#else
  :: goto again
#endif
  fi;
#endif
retire:
  assert((moved | listed) == 3)
}

init {
  if :: old = 1 :: skip fi;
  atomic { failing = true; run check() }
  atomic {
    if :: failing = false :: skip fi;
#ifdef BUG_ONE_SILENCE_IS_LOSS
    whole = failing;
#endif
    listed = 3 & ~old; shown = listed; writer = _pid; damaged = listed != 0; givesUp = true;
    run walk(); run walk(); run outage()
  }
}
