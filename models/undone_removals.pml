/* A repository is deleted and undeleted, the store is taken over, and collections copy removals to the file log
 * (collector/src/removals.rs, file_log_replay.rs). A restore of a backup from before it all then reads the log.
 * A deletion's node may die before it logs. The log may also have entries of a collector that logs an undone deletion.
 * Each -DBUG_* removes one rule, and must break an invariant. */

byte epoch = 1;
bool isRetired, isUndeleted;
bool mustBeGone;                /* an acknowledged deletion stands */
byte deleted, asked, undeleted; /* the latest epoch in which each kind of entry was logged */

active proctype owner() {
  isRetired = true;
  if
  :: atomic { deleted = epoch; asked = epoch; mustBeGone = true }
  :: skip
  fi;
  atomic { deleted = epoch; undeleted = epoch; isUndeleted = true; mustBeGone = false }
}

active [2] proctype takeover() { epoch++ }

active [2] proctype collector() {
  atomic {
    if
#ifdef BUG_UNDONE_IS_LOGGED_AGAIN
    :: isRetired -> deleted = epoch
#else
    :: isRetired && !isUndeleted -> deleted = epoch
#endif
    :: isRetired && asked > 0 -> deleted = epoch /* release 0.4's */
    :: skip
    fi
  }
}

active proctype restore() {
  atomic {
#ifdef BUG_COLLECTOR_DATES_A_DELETION
    byte since = deleted;
#else
    byte since = (asked > 0 -> asked : deleted);
#endif
    bool stands = deleted > 0 && undeleted < since;
    assert(!stands || !isUndeleted);  /* nothing is deleted that was in use */
    assert(stands || !mustBeGone)     /* no acknowledged deletion is forgotten */
  }
}
