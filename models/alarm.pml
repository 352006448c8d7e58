/* Writes that etcd's alarm has refused (crates/metadata/src/etcd/alarm.rs).
 *
 * One member of etcd 3.4 applies a log. Its database holds the alarm as of the last sync, and the position
 * of the last change of a key before that. Nodes write, put the mark after a refusal, and delete it at any
 * later time after it has turned a write away. The alarm lets other changes pass, and an operator ends it.
 *
 * Checked: a member that crashes at any moment, and replays its log, comes to the same keys.
 * Limit: the alarm must not end between a refusal that found no mark and the next change of a key. */
#define ENTRIES 9

mtype = { RAISE, DISARM, WRITE, PUT_MARK, DELETE_MARK, OTHER_CHANGE };
typedef Database { bool has_alarm, has_mark; byte writes, position }

mtype entry[ENTRIES];
byte length;
Database live, synced;
bool may_put, may_delete, awaits_change;

inline copy(to, from) {
  to.has_alarm = from.has_alarm; to.has_mark = from.has_mark; to.writes = from.writes; to.position = from.position
}

#ifdef BUG_MARK_IS_NO_CONDITION
#define turns_away(db) false
#else
#define turns_away(db) db.has_mark
#endif

inline apply(db, at) {
  if
  :: entry[at] == RAISE -> db.has_alarm = true
  :: entry[at] == DISARM -> db.has_alarm = false
  :: entry[at] == WRITE && !db.has_alarm && !turns_away(db) -> db.writes++; db.position = at + 1
  :: entry[at] == PUT_MARK && !db.has_mark -> db.has_mark = true; db.position = at + 1
  :: entry[at] == DELETE_MARK && db.has_mark -> db.has_mark = false; db.position = at + 1
  :: entry[at] == OTHER_CHANGE -> db.position = at + 1
  :: else
  fi
}

inline append(kind) {
  entry[length] = kind; apply(live, length); length++;
  awaits_change = awaits_change && live.position < length
}

active proctype group() {
  Database replayed;
  byte at;
  do
  :: d_step { length < ENTRIES && !live.has_alarm -> append(RAISE) }
#ifdef LIMIT_ALARM_ENDS_BEFORE_THE_MARK
  :: d_step { length < ENTRIES && live.has_alarm -> append(DISARM) }
#else
  :: d_step { length < ENTRIES && live.has_alarm && !awaits_change -> append(DISARM) }
#endif
  :: d_step { length < ENTRIES ->
       may_put = may_put || live.has_alarm;
       may_delete = may_delete || !live.has_alarm && live.has_mark;
       awaits_change = awaits_change || live.has_alarm && !live.has_mark;
       append(WRITE) }
  :: d_step { length < ENTRIES && may_put -> append(PUT_MARK) }
  :: d_step { length < ENTRIES && may_delete -> append(DELETE_MARK) }
  :: d_step { length < ENTRIES -> append(OTHER_CHANGE) }
  :: d_step { copy(synced, live) }
  :: atomic {
       copy(replayed, synced);
       at = replayed.position;
       do :: at < length -> apply(replayed, at); at++ :: else -> break od;
       assert(replayed.writes == live.writes && replayed.has_mark == live.has_mark)
     };
     break
  od
}
