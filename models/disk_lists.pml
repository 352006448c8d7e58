/* Two cases that disk_logs.pml leaves out (places/src/change.rs, quorum.rs).
 *
 * Rivals: a store and its restored successor each replace list 0, with no etcd in common. They propose lists
 * 1 and 2, which share one place. A place serves no list below the highest that it was promised. Once list 2 has been
 * published with only what list 0 had, no write may ever have been acknowledged on list 1.
 *
 * Few: a list of three is closed at one place and read at one, which need not be the same. A read that begins
 * after the next list was published must not end on the old one.
 *
 * Each -DBUG_* must break one of those. */
#define IN(set, p) ((set >> p) & 1)
#define COUNT(set) (IN(set, 0) + IN(set, 1) + IN(set, 2) + IN(set, 3) + IN(set, 4) + IN(set, 5) + IN(set, 6))
#define OLD 31
#define FIRST 103

byte promisedFirst, promisedSecond, opened;  /* sets of places */
bool isWritten, isSecondPublished;

#define AT(p, set, guard, action) \
  :: atomic { IN(set, p) && !IN(done, p) && COUNT(done) < 3 && guard(p) -> action(p); done = done | 1 << p }
#define AT_THREE(set, guard, action) \
  do AT(0, set, guard, action) AT(1, set, guard, action) AT(2, set, guard, action) AT(3, set, guard, action) \
  AT(4, set, guard, action) AT(5, set, guard, action) AT(6, set, guard, action) \
  :: atomic { COUNT(done) == 3 -> done = 0; break } od

#define SERVES_FIRST(p) !IN(promisedSecond, p)
#define PROMISE_FIRST(p) promisedFirst = promisedFirst | 1 << p
#define OPEN(p) opened = opened | 1 << p
proctype replaced() {
  byte done;
  AT_THREE(OLD, SERVES_FIRST, PROMISE_FIRST);
  AT_THREE(FIRST, SERVES_FIRST, OPEN);
  isWritten = true;
  assert(!isSecondPublished)
}

/* A place that has opened list 1 refuses, and the change begins again from there. */
#define HAS_OLD_LIST(p) !IN(opened, p)
#define PROMISE_SECOND(p) promisedSecond = promisedSecond | 1 << p; sawRival = sawRival || IN(promisedFirst, p)
proctype successor() {
  byte done;
  bool sawRival;
  AT_THREE(OLD, HAS_OLD_LIST, PROMISE_SECOND);
#ifndef BUG_RIVAL_LIST_STAYS_OPEN
  if :: sawRival -> AT_THREE(FIRST, HAS_OLD_LIST, PROMISE_SECOND) :: else fi;
#endif
  isSecondPublished = true;
  assert(!isWritten)
}

byte closed;
bool isPublished;
proctype few() {
  bool wasPublished = isPublished;
  if :: !IN(closed, 0) :: !IN(closed, 1) :: !IN(closed, 2) fi;
#ifndef BUG_FEW_PLACES_SPEAK_FOR_THE_LIST
  !isPublished;
#endif
  assert(!wasPublished)
}

init {
  if
  :: atomic { run replaced(); run successor() }
  :: if :: run few() :: skip fi; closed = 1; isPublished = true; run few()
  fi
}
