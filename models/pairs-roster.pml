/* Paired reads while a member is replaced (crates/metadata/src/etcd/roster.rs, pairs.rs and receipts.rs).
 * Member 3 is added and member 0 is removed, but goes on answering from its own copy.
 * A node may reach any two of the four. Sets are bit masks. */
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
byte receipt[4];          /* the newest value for which each member has given a receipt that counts */
byte seen;                /* the newest value that any node was told of */

inline append(to_value, to_roster) { value[last + 1] = to_value; roster[last + 1] = to_roster; last++ }

active [4] proctype member() {
  end: do
  :: d_step { HAS(members, _pid) && applied[_pid] < last -> applied[_pid]++ }
#ifdef BUG_ANY_MEMBER_MAY_SECOND
  :: receipt[_pid] = value[applied[_pid]]
#endif
  :: d_step { HAS(roster[applied[_pid]], _pid) -> receipt[_pid] = value[applied[_pid]] }
  od
}

#define SHOWS(m) (roster[applied[m]] == REMAINING)
#ifdef BUG_ONE_SHOWS_THE_SHORTER_ROSTER
#define MAY_ADD (SHOWS(1) || SHOWS(2))
#else
#define MAY_ADD (SHOWS(1) && SHOWS(2))
#endif

active proctype nodes() {
  end: do
  :: d_step { value[last] < 2 && last + 1 < ENTRIES -> append(value[last] + 1, roster[last]) }
  :: d_step { (receipt[0] > seen) + (receipt[1] > seen) + (receipt[2] > seen) + (receipt[3] > seen) >= 2 -> seen++ }
  :: d_step { members == NEW && roster[last] == OLD && last + 1 < ENTRIES -> append(value[last], REMAINING) }
  :: d_step { roster[last] == REMAINING && MAY_ADD && last + 1 < ENTRIES -> append(value[last], NEW) }
  od
}

active proctype operator() { members = BOTH; members = NEW }

active proctype reader() {
  byte least, one, other, a, b;
  end: do
  :: atomic { least = seen; select(one : 0 .. 3); select(other : 1 .. 3); other = (one + other) % 4 };
     a = applied[one];
     atomic {
       b = applied[other];
       if
#ifdef BUG_ROSTER_IS_NOT_READ
       :: value[a] == value[b] ->
#else
       :: value[a] == value[b] && roster[a] == roster[b] && HAS(roster[a], one) && HAS(roster[a], other) ->
#endif
          assert(value[a] >= least);
          if :: value[a] > seen -> seen = value[a] :: else fi
       :: else
       fi;
       least = 0; one = 0; other = 0; a = 0; b = 0
     }
  od
}
