/* Unanimous reads (crates/metadata/src/etcd/unanimous.rs). One record, whose value counts its writes.
 * Members apply the committed log at their own pace, and may restart from an empty disk. */
#define MEMBERS 3
#define WRITES 2

byte committed;
byte applied[MEMBERS];
byte seen;                /* the newest value that anyone was told of, by a write or a read */

#define RAISE(x, to) if :: to > x -> x = to :: else fi

active [MEMBERS] proctype member() {
  end: do
  :: atomic { applied[_pid] < committed -> applied[_pid]++ }
  /* A write, or a read through the log, is answered by a member that has applied it. */
  :: atomic { applied[_pid] > seen -> seen = applied[_pid] }
#ifdef BUG_ANSWERS_BEFORE_CATCHING_UP
  :: applied[_pid] = 0
#else
  /* It announces its restart through the log, and serves once it has applied that entry. */
  :: applied[_pid] = committed
#endif
  od
}

active proctype writer() { end: do :: atomic { committed < WRITES -> committed++ } od }

active [2] proctype reader() {
  byte least, first, second, third;
  least = seen;
  first = applied[0];
  second = applied[1];
#ifdef BUG_A_MAJORITY_IS_ENOUGH
  third = second;
#else
  third = applied[2];
#endif
  if
  :: first == second && second == third -> atomic { assert(first >= least); RAISE(seen, first) }
  :: else
  fi
}
