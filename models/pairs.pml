/* Reads that take the first two members to show one state of a partition (crates/metadata/src/etcd/pairs.rs).
 *
 * An upload puts a pin (stage 1), and then deletes it and puts a root (stage 2). Each of those commits
 * is made by this release, which stamps it, or by an earlier one. Other partitions are written too.
 * Members apply the log at their own pace, so a paused old leader is just a member that is behind.
 * Nodes read the pin or the root, again and again: by a pair, by all three, or through the log.
 *
 * Checked: each read fits a stage that is committed, and no earlier than any that a write or a read had
 * shown when it began. That is linearizability. So a mark that reads pins and then roots finds one of
 * them, and of two who each write and then look, one sees the other.
 *
 * A member that is asked for another's revision gives what it could have given as it passed that revision,
 * which was during the read. So it needs no step of its own here.
 *
 * Member 0 may return from an old disk, and may have one kind of damage. Member 1 may share its
 * damage to a record, provided that the third member always answers within its grace.
 * A pair goes without the third if all three have shown the same under the same stamp (vouched.rs). A node
 * notes that only once no earlier release can write. Both may also share their damage to a stamp.
 * A read of all three is not checked with both damage and unstamped commits. */
#define ENTRIES 4
#define PIN 1
#define ROOT 2
#define RAISE(x, to) if :: to > x -> x = to :: else fi

mtype = { SOUND, RECORD, SHARED, STAMP, SHARED_STAMP, REVISION, STUCK };
mtype damage = SOUND;

byte last;                     /* the end of the committed log */
byte stage[ENTRIES];           /* after each entry */
byte stamp[ENTRIES];           /* the entry that last stamped our partition */
byte stamped[ENTRIES];         /* how many entries have stamps */
byte applied[3];
byte seen;                     /* the latest stage that anyone was told of */
bool is_stopped, is_reading;   /* member 0; the reader */
bool is_raised;                /* the format level, which shuts earlier releases out */
byte vouched;                  /* zero, or what all three last showed, and of which key */
bool has_reconnected;          /* to member 0, during this read */

#define HAS(m, kind) (m == 0 && damage == kind || m < 2 && (damage == SHARED && kind == RECORD || damage == SHARED_STAMP && kind == STAMP))
/* Damage hides the latest version of a key, so the one before it shows. */
#define FINDS(m, at) (stage[at] - (HAS(m, RECORD) && stage[at] > 0) == key)
#define STAMP_OF(m, at) (HAS(m, STAMP) && stamp[at] > 0 -> stamp[stamp[at] - 1] : stamp[at])
#define SKEW(m) HAS(m, REVISION)
#define UNSTAMPED(m, at) (1 + at - SKEW(m) - stamped[at])
#define ANSWERS(m) (m != 0 || !is_stopped)
#define APPLIES(m) (ANSWERS(m) && !HAS(m, STUCK))
#define THIRD (3 - one - other)
#ifdef BUG_THE_THIRD_IS_NOT_AWAITED
#define THIRD_CONCURS(at, answer) true
#else
#define THIRD_CONCURS(at, answer) (damage != SHARED || applied[THIRD] >= at && FINDS(THIRD, at) == answer % 2)
#endif

inline append(is_ours, has_stamps) {
  stage[last + 1] = stage[last] + is_ours;
  stamp[last + 1] = (is_ours && has_stamps -> last + 1 : stamp[last]);
#ifdef BUG_ONLY_DELETES_ARE_STAMPED
  if :: stage[last + 1] == PIN -> stamp[last + 1] = stamp[last] :: else fi;
#endif
  stamped[last + 1] = stamped[last] + has_stamps;
  last++
}

active proctype group() {
  end: do
  :: d_step { last + 1 < ENTRIES && stage[last] < ROOT -> append(1, 1) }
  :: d_step { last + 1 < ENTRIES && stage[last] < ROOT && !is_raised -> append(1, 0) }
  :: d_step { last + 1 < ENTRIES -> append(0, 1) }
  :: d_step { applied[0] < last && APPLIES(0) -> applied[0]++ }
  :: d_step { applied[1] < last -> applied[1]++ }
  :: d_step { applied[2] < last -> applied[2]++ }
  /* A write is acknowledged on the receipts of two members. */
#define RECEIPTS ((stage[applied[0]] > seen) + (stage[applied[1]] > seen) + (stage[applied[2]] > seen))
#ifdef BUG_ONE_RECEIPT_IS_ENOUGH
  :: d_step { RECEIPTS >= 1 -> seen++ }
#endif
  :: d_step { RECEIPTS >= 2 -> seen++ }
  od
}

active proctype accident() {
  byte barrier;
  if :: damage = RECORD :: damage = SHARED :: damage = STAMP :: damage = SHARED_STAMP :: damage = REVISION :: skip fi;
  d_step { is_stopped = true; barrier = (damage == SOUND -> last : 0); applied[0] = 0 };
  if
  /* etcd announces its restart through the log, and serves once it has applied that entry. */
  :: d_step { applied[0] = last; is_stopped = false; barrier = 0 }
#ifdef BUG_ANSWERS_BEFORE_CATCHING_UP
  :: is_stopped = false
#endif
  /* A damaged database can take every entry for applied, and serve its old state. The guard's barrier covers that. */
  :: damage == SOUND ->
#ifdef BUG_BARRIER_THROUGH_ONE_MEMBER
     applied[1] >= barrier;
#else
     applied[1] >= barrier && applied[2] >= barrier;
#endif
     d_step {
#ifndef BUG_A_READ_SPANS_SUCH_A_RESTART
       has_reconnected = is_reading;
#endif
       damage = STUCK; is_stopped = false; barrier = 0
     }
  fi
}

/* An answer as one number: the record, the stamp, and the count of revisions without stamps. */
#if defined(BUG_EQUAL_RECORDS_ARE_ENOUGH)
#define SHOWN(m) FINDS(m, applied[m])
#elif defined(BUG_EARLIER_RELEASES_ARE_FORGOTTEN)
#define SHOWN(m) (FINDS(m, applied[m]) + 2 * STAMP_OF(m, applied[m]))
#else
#define SHOWN(m) (FINDS(m, applied[m]) + 2 * STAMP_OF(m, applied[m]) + 16 * UNSTAMPED(m, applied[m]))
#endif
/* What a read of all three compares. An earlier release compares only the records. */
#ifdef BUG_THREE_NEED_NO_STAMPS
#define COMPARED(answer) (answer % 2)
#else
#define COMPARED(answer) (damage == SOUND -> answer % 2 : answer % 16)
#endif

/* The key, the record and the stamp of a pair's answer. */
#if defined(BUG_A_VOUCHER_OUTLASTS_ITS_STAMP)
#define VOUCHER(answer) (16 * key + answer % 2)
#elif defined(BUG_A_VOUCHER_IS_FOR_EVERY_KEY)
#define VOUCHER(answer) (16 + answer % 16)
#else
#define VOUCHER(answer) (16 * key + answer % 16)
#endif
#ifdef BUG_A_RECORD_THAT_BOTH_HAVE_IS_ENOUGH
#define IS_COVERED(answer) (answer % 2)
#else
#define IS_COVERED(answer) (vouched == VOUCHER(answer))
#endif

/* Takes the earliest stage that fits, which asks the least of later reads. */
inline believe(answer) {
  do :: least <= ROOT && (least == key) != answer % 2 -> least++ :: else -> break od;
  assert(least <= stage[last]);
  RAISE(seen, least)
}

active proctype reader() {
  byte key, least, one, other, at, a, b, c;
  end: do
  :: atomic {
       is_reading = true; least = seen;
       /* A level is reported once two members have applied all that came before it. */
       if :: damage == SHARED && applied[1] == last && applied[2] == last -> is_raised = true :: skip fi;
       select(key : PIN .. ROOT); select(one : 0 .. 2); select(other : 1 .. 2); other = (one + other) % 3
     };
     if
     :: d_step {
          ANSWERS(one) -> a = SHOWN(one);
#ifdef BUG_THE_NEWER_OF_TWO_IS_BELIEVED
          at = applied[one]
#endif
        };
#ifdef BUG_AN_OLD_LEADER_IS_BELIEVED
        atomic { believe(a) };
#endif
        atomic {
          ANSWERS(other) -> b = SHOWN(other);
#ifdef BUG_THE_NEWER_OF_TWO_IS_BELIEVED
          if :: at > applied[other] && damage == SOUND -> b = a :: else fi;
#endif
          at = (damage == SHARED -> applied[other] : 0)
        };
        if
        :: atomic {
             a == b && !(has_reconnected && THIRD != 0) && THIRD_CONCURS(at, a) -> believe(a);
             if :: is_raised && damage == SHARED -> vouched = VOUCHER(a) :: else fi
           }
        :: atomic { a == b && IS_COVERED(a) -> believe(a) }
        :: atomic {
             a != b && ANSWERS((3 - one - other)) -> c = SHOWN((3 - one - other));
             if
             :: COMPARED(a) == COMPARED(b) && COMPARED(b) == COMPARED(c) &&
                (damage == SOUND || stamped[last] == last) -> believe(a)
             :: else
             fi
           }
        :: skip
        fi
     /* Through the log, confirmed by a second member at that revision. */
     :: d_step { APPLIES(one) && last > 0 -> applied[one] = last; a = FINDS(one, last); at = last - SKEW(one) };
        atomic {
          if
          :: ANSWERS(other) && applied[other] >= at + SKEW(other) && FINDS(other, at + SKEW(other)) == a &&
             THIRD_CONCURS(at, a) -> believe(a)
#ifdef BUG_THE_LOG_NEEDS_NO_SECOND
          :: damage == SOUND -> believe(a)
#endif
          :: else
          fi
        }
     fi;
     d_step { is_reading = false; has_reconnected = false; key = 0; least = 0; one = 0; other = 0; at = 0; a = 0; b = 0; c = 0 }
  od
}
