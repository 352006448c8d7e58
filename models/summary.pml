/* Sightings are folded into a summary (crates/metadata/src/etcd/neighbours.rs and sightings.rs).
 * Two processes write to one group, and store in another how many of their batches they know of.
 * A starting node folds those keys. The first group may lose the end of its log at any time.
 * Checked: whenever a write in the other group rests on a lost batch, a key or the summary shows it. */
#define ENTRIES 4

byte log[ENTRIES];        /* who wrote each batch, from 1; zero beyond the end */
byte length;
byte key[2], summary[2];  /* in the other group: sighted counts */
byte relied_on[2];        /* what only the assertion knows */

#define IS(at, p) (log[at] == p + 1)
#define COUNT(p) (IS(0, p) + IS(1, p) + IS(2, p) + IS(3, p))
#define REVISION(p) (IS(3, p) -> 4 : (IS(2, p) -> 3 : (IS(1, p) -> 2 : IS(0, p))))
#define SIGHTED(p) (key[p] > summary[p] -> key[p] : summary[p])

active [2] proctype writer() {
  byte known;
  end: do
  :: atomic { length < ENTRIES && COUNT(_pid) >= known -> log[length] = _pid + 1; length++;
       if :: known = COUNT(_pid) :: skip /* The answer is lost. */ fi }
  :: atomic { key[_pid] = known; relied_on[_pid] = known }
  od
}

inline delete(p) {
#ifdef BUG_A_CHANGED_KEY_IS_DELETED
  key[p] = 0
#else
  if :: key[p] == read[p] -> key[p] = 0 :: else fi
#endif
}

active proctype starter() {
  byte read[2], said[2], p;
  end: do
  :: atomic { read[0] = key[0]; read[1] = key[1]; said[0] = SIGHTED(0); said[1] = SIGHTED(1) };
     end_stopped: atomic {
       COUNT(0) >= said[0] && COUNT(1) >= said[1] ->
       p = (REVISION(1) > REVISION(0));
#ifdef BUG_AN_UNSIGHTED_BATCH_STANDS_FOR_OTHERS
       said[p] = COUNT(p);
#endif
       if :: said[p] == COUNT(p) -> said[1 - p] = 0 :: else fi;
       p = 0
     };
     atomic { summary[0] = said[0]; summary[1] = said[1]; said[0] = 0; said[1] = 0 };
     atomic { delete(0); delete(1); read[0] = 0; read[1] = 0 }
  od
}

active proctype accident() {
  atomic { do :: length > 0 -> length--; log[length] = 0 :: break od }
}

active proctype check() {
  end: atomic {
    COUNT(0) < relied_on[0] || COUNT(1) < relied_on[1] ->
    assert(COUNT(0) < SIGHTED(0) || COUNT(1) < SIGHTED(1))
  }
}
