/* The verdict on a commit, confirmed by a second member (crates/metadata/src/etcd/receipts.rs).
 * Batches of one commit use one slot in turn. Each member applies them at its own pace, and writes
 * down the number of the batch, and the same number again if it has found a conflict. Member 0 is
 * damaged, and may judge either way. */
#define MEMBERS 3
#define BATCHES 3

bool conflicts[BATCHES + 1];   /* what a sound member finds */
byte sent;
byte batch[MEMBERS], conflict[MEMBERS];

active [MEMBERS] proctype member() {
  end: do
  :: atomic { batch[_pid] < sent -> batch[_pid]++;
       if
       :: _pid == 0 || conflicts[batch[_pid]] -> conflict[_pid] = batch[_pid]
       :: _pid == 0 || !conflicts[batch[_pid]]
       fi }
  od
}

active proctype writer() {
  byte first, second;
  bool verdict;
  end: do
  :: sent < BATCHES ->
     atomic { if :: conflicts[sent + 1] = true :: skip fi; sent++ };
     select(first : 0 .. 2);
     atomic { batch[first] == sent -> verdict = (conflict[first] == sent) };
#ifdef BUG_ONE_MEMBER_JUDGES
     assert(verdict == conflicts[sent]);
#endif
     if :: second = (first + 1) % MEMBERS :: second = (first + 2) % MEMBERS fi;
#ifdef BUG_ANY_RECEIPT_WILL_DO
#define HAS_RUN(m) true
#else
#define HAS_RUN(m) (batch[m] == sent)
#endif
     if
     :: HAS_RUN(second) && verdict == (conflict[second] == sent) -> assert(verdict == conflicts[sent])
     :: skip       /* The outcome is unknown. */
     fi
  od
}
