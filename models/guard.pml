/* Starting and replacing the members of a group (crates/etcd-guard/src/lib.rs).
 * One disk goes bad, once: it is rolled back, becomes unreadable, or gets a flipped bit, which a
 * leader sends to a member that is behind. That one refuses it (arrival.rs), but once the kernel
 * may stop etcd too late. Besides, any member may crash at any time. A log is
 * a count of writes, and `acknowledged` is the longest that two members have shared. */
#define WRITES 2
#define NEXT(m) ((m + 1) % 3)
#define LAST(m) ((m + 2) % 3)

byte length[3];
byte acknowledged;
bool running[3] = true;
bool flipped[3];          /* a record in it fails its checksum */
bool unreadable[3];       /* etcd fails on its files at every start */
bool crashed[3];          /* etcd has panicked, perhaps many times, for a reason of its own */
bool starting[3];        /* it has not caught up since its start */
bool has_gone_bad, was_stopped_late;

#ifdef BUG_A_CRASH_HIDES_THE_LOG
#define HAS_LOG(m) (!unreadable[m] && !crashed[m])
#else
#define HAS_LOG(m) (!unreadable[m])
#endif
#define IS_AHEAD(m, of) (!running[of] && HAS_LOG(m) && \
  (!HAS_LOG(of) || length[m] > length[of] || (length[m] == length[of] && m > of)))

#if defined(BUG_A_CRASH_IS_PROOF)
#define ARE_SOUND(one, other) true
#elif defined(BUG_TWO_THAT_AGREE_ARE_SOUND)
#define ARE_SOUND(one, other) (flipped[one] == flipped[other])
#else
#define ARE_SOUND(one, other) (!flipped[one] && !flipped[other])
#endif

#ifdef BUG_A_START_IS_UNCHECKED
#define IS_CHECKED(m) (!starting[m])
#else
#define IS_CHECKED(m) true
#endif

/* The leader sends its log or its whole database. A refusal is a crash, and changes nothing else. */
inline catch_up(m, leader) {
  length[m] = length[leader];
  if
  :: skip
  :: !flipped[leader] || !IS_CHECKED(m) -> flipped[m] = flipped[leader]
  :: flipped[leader] && !was_stopped_late -> was_stopped_late = true; flipped[m] = true
  fi;
  assert(!flipped[0] || !flipped[1] || !flipped[2])
}

/* The one with the longer log leads. */
inline elect(one, other) {
  assert(length[one] >= acknowledged || length[other] >= acknowledged);
  if
  :: length[one] > length[other] -> catch_up(other, one)
  :: length[other] > length[one] -> catch_up(one, other)
  :: else
  fi;
  starting[one] = false; starting[other] = false
}

active [3] proctype guard() {
  end: do
  :: atomic { running[_pid] -> running[_pid] = false; if :: crashed[_pid] = true :: skip fi }
  :: atomic { !running[_pid] && !unreadable[_pid] && (IS_AHEAD(_pid, NEXT(_pid)) || IS_AHEAD(_pid, LAST(_pid))) ->
       running[_pid] = true; starting[_pid] = true; crashed[_pid] = false }
  /* The barrier. After it, the member starts on its own disk or is replaced. */
  :: atomic { !running[_pid] && running[NEXT(_pid)] && running[LAST(_pid)] ->
       elect(NEXT(_pid), LAST(_pid));
       if
       :: (crashed[_pid] || unreadable[_pid] || flipped[_pid] != flipped[NEXT(_pid)]) && ARE_SOUND(NEXT(_pid), LAST(_pid)) ->
          assert(flipped[_pid] || !flipped[NEXT(_pid)] && !flipped[LAST(_pid)]);
          length[_pid] = length[NEXT(_pid)]; flipped[_pid] = flipped[NEXT(_pid)]; unreadable[_pid] = false
       :: else
       fi;
       running[_pid] = !unreadable[_pid]; starting[_pid] = true; crashed[_pid] = false }
  :: atomic { running[_pid] && running[NEXT(_pid)] ->
       elect(_pid, NEXT(_pid));
       if
       :: length[_pid] < WRITES -> length[_pid]++; length[NEXT(_pid)]++; acknowledged = length[_pid]
       :: skip
       fi }
  :: atomic { !has_gone_bad && running[_pid] -> has_gone_bad = true; flipped[_pid] = true }
  :: atomic { !has_gone_bad && !running[_pid] -> has_gone_bad = true;
       if :: unreadable[_pid] = true :: length[_pid] > 0 -> length[_pid]-- :: length[_pid] = 0 fi }
  od
}
