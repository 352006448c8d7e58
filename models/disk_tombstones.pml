/* One name on four places, which is written, deleted and written again while tombstones are swept
 * (places/src/bucket.rs, sweep.rs). A write needs three places, and a read two.
 *
 * Each place has a version and a floor. A request carries its sender's floor, which the place adopts. A write
 * from a lower floor is refused. The deletion's first attempt may break off anywhere, and whatever has been sent
 * to a place may arrive at any later time. Versions are 2 * counter, plus one for a tombstone, which so wins ties.
 *
 * A read must find what the last acknowledged call left. Each -DBUG_* must break that. */
#define IN(set, p) ((set >> p) & 1)
#define COUNT(set) (IN(set, 0) + IN(set, 1) + IN(set, 2) + IN(set, 3))
#define MAX(a, b) ((a) > (b) -> (a) : (b))
#define IS_ENTRY(it) (it != 0 && it % 2 == 0)

byte version[4], floor[4];
byte begun, acknowledged;                    /* how many of the three calls */

#ifdef BUG_PLACE_TAKES_LATE_WRITE
#define TAKES(p) true
#else
#define TAKES(p) (mine >= floor[p])
#endif

#define AT(p, guard, action) :: atomic { !IN(done, p) && COUNT(done) < needed && guard(p) -> action(p); done = done | 1 << p }
#define AT_ENOUGH(count, guard, action) needed = count; \
  do AT(0, guard, action) AT(1, guard, action) AT(2, guard, action) AT(3, guard, action) \
  :: atomic { COUNT(done) == needed -> done = 0; break } od
#define ANY(p) true
#define LOOK(p) seen = MAX(seen, version[p]); mine = MAX(mine, floor[p])
#define ADOPT_AND_LOOK(p) floor[p] = MAX(floor[p], known); LOOK(p)
#define WRITE(p) version[p] = MAX(version[p], new); floor[p] = MAX(floor[p], mine)

proctype late(byte new, mine) {
end: if :: atomic { TAKES(0) -> WRITE(0) } :: atomic { TAKES(3) -> WRITE(3) } fi
}

inline choose(isTombstone) {
  seen = 0;
  AT_ENOUGH(2, ANY, LOOK);
  atomic {
#ifndef BUG_ATTEMPTS_FORGET_EACH_OTHER
    seen = MAX(seen, new);
#endif
#ifdef BUG_VERSION_BELOW_FLOOR
    new = 2 * (seen / 2 + 1) + isTombstone
#else
    new = 2 * MAX(seen / 2 + 1, mine) + isTombstone
#endif
  }
}

active proctype writer() {
  byte done, needed, seen, mine, new;
  begun = 1; choose(0); run late(new, mine); AT_ENOUGH(3, TAKES, WRITE);
  /* A call that has failed left a greater version at one place. It may take effect at any time. */
  atomic { acknowledged = 1; begun = 2; new = 0; if :: version[0] = 8 :: skip fi };
  if :: choose(1); run late(new, mine) :: skip fi;
  choose(1); AT_ENOUGH(3, TAKES, WRITE);
  atomic { acknowledged = 2; new = 0 };
  atomic { begun = 3; mine = 0 }; choose(0); AT_ENOUGH(3, TAKES, WRITE);
  acknowledged = 3
}

#define AT_FLOOR(p) (floor[p] == mine)
#define FORGET(p) floor[p] = MAX(floor[p], mine); version[p] = (version[p] == new -> 0 : version[p])
active proctype sweeper() {
  byte done, needed, mine, new;
  atomic { if :: version[1] % 2 == 1 -> new = version[1] :: version[3] % 2 == 1 -> new = version[3] fi };
#ifdef BUG_TOMBSTONE_GOES_EARLY
  AT_ENOUGH(3, AT_FLOOR, WRITE);
#else
  AT_ENOUGH(4, AT_FLOOR, WRITE);
#endif
  mine = new / 2 + 1;
  AT_ENOUGH(4, ANY, FORGET)
}

/* It begins again if a place has a higher floor than it knew of. */
active proctype reader() {
  byte done, needed, seen, mine, was, known;
  atomic { acknowledged >= 2 -> was = acknowledged; if :: known = floor[0] :: skip fi; mine = known };
  AT_ENOUGH(2, ANY, ADOPT_AND_LOOK);
#ifndef BUG_READ_ACROSS_A_SWEEP
  mine == known;
#endif
  if
  :: was == 3 -> assert(IS_ENTRY(seen))
  :: was == 2 && begun == 2 -> assert(!IS_ENTRY(seen) || seen == 8)
  :: else
  fi
}
