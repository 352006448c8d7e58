/* Two purges and an upload of one file, on nodes whose clocks disagree, and a restore of a backup
 * from before them all (store/src/file_log.rs, hub/src/removal_log.rs, collector/src/forgotten_removals.rs).
 * A node may die at any step. A deletion and its undelete are logged in the same order.
 * Each -DBUG_* removes one rule, and must break an invariant. */

bool present = true;
byte stamp = 1;                 /* the time in the root, or in the tombstone */
byte asked, tried, returned;    /* the latest time that each kind of entry names */
bool mustBeGone;                /* the last write that took effect was an acknowledged purge */
byte writes;

#define MAX(a, b) ((a) > (b) -> (a) : (b))

inline date() {
  select(now : 2 .. 4);
#ifdef BUG_CLOCKS_DECIDE
  stamp = now
#else
  stamp = MAX(now, stamp + 1)
#endif
}

proctype purge() {
  byte now, at, mine;
#ifdef BUG_LOGGED_BEFORE_EFFECT
  asked = MAX(asked, stamp + 1);
#endif
  atomic { date(); at = stamp; present = false; writes++; mine = writes };
#ifdef BUG_ANSWERED_UNLOGGED
  mustBeGone = mustBeGone || writes == mine;
#endif
  asked = MAX(asked, at);
  mustBeGone = mustBeGone || writes == mine
}

proctype upload() {
  byte now, at, seen;
  atomic { !present -> at = stamp; seen = writes };
#ifndef BUG_RETURN_UNANNOUNCED
  tried = MAX(tried, at);
#endif
#ifdef BUG_ATTEMPT_COUNTS
  returned = MAX(returned, at);
#endif
  atomic { writes == seen -> date(); present = true; mustBeGone = false; writes++ };
  returned = MAX(returned, at)
}

init {
  atomic { run purge(); run purge(); run upload() };
  atomic {
    bool stands = asked > returned;
    bool isDoubtful = stands && tried >= asked;
    assert(!stands || isDoubtful || !present);   /* nothing is purged unasked that was there */
    assert(stands || !mustBeGone)                /* no acknowledged purge is forgotten in silence */
  }
}
