/* Unanimous reads while a member is moved (crates/metadata/src/etcd/roster.rs).
 * An operator adds member 3 and then removes member 0, which goes on answering from its own copy.
 * One node still lists members 0, 1 and 2. Other nodes may use any member. Sets are bit masks. */
#define ENTRIES 5
#define OLD 7
#define BOTH 15
#define REMAINING 6
#define NEW 14
#define HAS(set, m) ((set >> m) & 1)

byte members = OLD;       /* etcd's own list */
byte last;                /* the end of the committed log */
byte value[ENTRIES];      /* the record after each entry; it counts its writes */
byte roster[ENTRIES] = OLD;
byte applied[4];
byte seen;                /* the newest value that any node was told of */

inline append(to_value, to_roster) { value[last + 1] = to_value; roster[last + 1] = to_roster; last++ }

active [4] proctype member() {
  byte shown;
  end: do
  :: atomic { HAS(members, _pid) && applied[_pid] < last -> applied[_pid]++ }
  /* It acknowledges a write, and the node believes it if the roster in that answer names it. */
#ifdef BUG_ANY_MEMBER_IS_BELIEVED
  :: atomic { value[applied[_pid]] > seen -> seen = value[applied[_pid]] }
#else
  :: atomic { value[applied[_pid]] > seen && HAS(roster[applied[_pid]], _pid) -> seen = value[applied[_pid]] }
#endif
  /* A node reads the roster through this member, and takes the next step if nobody else has. */
  :: atomic { members == NEW && HAS(members, _pid) && applied[_pid] == last && last + 1 < ENTRIES ->
       shown = roster[last];
       if
#ifdef BUG_REPLACED_IN_ONE_STEP
       :: shown == OLD -> append(value[last], NEW)
#endif
#ifdef BUG_SUCCESSOR_ADDS_ITSELF
       :: shown == REMAINING -> append(value[last], NEW)
#endif
       :: shown == OLD -> append(value[last], REMAINING)
       :: shown == REMAINING && HAS(shown, _pid) -> append(value[last], NEW)
       :: else
       fi;
       shown = 0 }
  od
}

active proctype operator() { members = BOTH; members = NEW }

active proctype writer() {
  end: do :: atomic { value[last] < 2 && last + 1 < ENTRIES -> append(value[last] + 1, roster[last]) } od
}

#ifdef BUG_ROSTER_IS_NOT_READ
#define SHOWS_OLD(entry) true
#else
#define SHOWS_OLD(entry) (roster[entry] == OLD)
#endif

active proctype reader() {
  byte least, a, b, c;
  least = seen;
  a = applied[0];
  b = applied[1];
  c = applied[2];
  if
  :: value[a] == value[b] && value[b] == value[c] && SHOWS_OLD(a) && SHOWS_OLD(b) && SHOWS_OLD(c) ->
     assert(value[a] >= least)
  :: else
  fi
}
