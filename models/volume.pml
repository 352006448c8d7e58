/* One volume on the cluster's own disks: writing, sealing, repair and deletion.
 *
 * The record names disks 0 to 2, and disks 3 and 4 are spare. A writer, whose copy of the record may be
 * of any age, stores one object. A repairer seals the volume, fills a spare, and may drop any
 * holder, alive or not. WITH_TWO_REPAIRERS races two. Any disk may fail to answer anyone. The object may be deleted, and each
 * DELETE may be late or lost. A dropped holder erases its copy.
 *
 * Two faults happen. Disks are lost for good or store wrong bytes that nobody reads back, and at most one fault is unseen: disk 0 restarts
 * without its latest synced writes, or a clone takes its place while the writer still reaches the
 * original. disk_age.pml shows that every other old, empty or swapped disk is found out, and volume_evidence.pml
 * that no copy counts after such a fault until it is whole again.
 *
 * Three things must hold.
 * 1. While the object is acknowledged and needed, a disk that the record names has it.
 * 2. So has each disk that the record counts as complete, unless that very disk has suffered a fault.
 * 3. No holder takes a write after it has been listed.
 * Each -DBUG_* removes one rule, and must break one of them. */
#define ORIGINAL 5                           /* disk 0, once a clone has taken its place */
#define NOWHERE 6
#if defined(WITH_TWO_REPAIRERS) || defined(BUG_SWAP_UNCONDITIONAL)
#define MAY_GARBLE false                     /* or there would be five times as many states */
#else
#define MAY_GARBLE true
#endif
#define IN(set, d) ((set >> d) & 1)
#define COUNT(set) (IN(set, 0) + IN(set, 1) + IN(set, 2) + IN(set, 3) + IN(set, 4))

/* The record. A spare that was filled from one holder's listing is named, and is not complete. */
byte named = 7, complete = 7, dropped, rev;
bool isSealed;
/* The disks. */
byte has, garbled, sealed, listed, lost, harmed, faults;
byte writingAt = NOWHERE;
bool isStarting, hadUnseenFault, isCloned;
bool isAcknowledged, isUnneeded;

#define ANSWERS(d) (!IN(lost, d) && !(d == 0 && isStarting))
#define NEEDED (isAcknowledged && !isUnneeded)

/* A holder looks at its seal only as a write begins. Wrong bytes have their name, and cannot be sent. */
inline put(d, isReadBack) {
  atomic { if :: ANSWERS(d) && !IN(sealed, d) -> writingAt = d :: goto done fi };
  atomic {
    if :: writingAt != NOWHERE && !IN(lost, writingAt) :: else -> goto done fi;
    assert(!IN(listed, writingAt));
    if
    :: !isGarbledEverywhere -> has = has | 1 << writingAt
    :: MAY_GARBLE && (isGarbledEverywhere || isReadBack) -> garbled = garbled | 1 << writingAt;
#ifndef BUG_UNCHECKED_WRITE
       if :: isReadBack -> goto done :: else fi
#endif
    :: MAY_GARBLE && !isReadBack && faults < 2 -> faults++; garbled = garbled | 1 << writingAt; harmed = harmed | 1 << writingAt
    fi;
    writingAt = NOWHERE }
}

active proctype writer() {
  byte first, reader;
  bool isGarbledEverywhere;                  /* by a cause that all three holders share */
  atomic {
    if :: first = 0 :: isCloned -> first = ORIGINAL fi;
    if :: skip :: isGarbledEverywhere = MAY_GARBLE fi;
    if :: skip :: MAY_GARBLE -> select(reader : 1 .. 2) fi };
  put(first, reader == 0);
  put(1, reader == 1);
#ifndef BUG_TWO_ACKNOWLEDGEMENTS
  put(2, reader == 2);
#else
  reader != 2;
#endif
  isAcknowledged = true;
done: atomic { writingAt = NOWHERE; first = 0; reader = 0; isGarbledEverywhere = false }
}

/* A seal is not answered while a write is under way. */
#ifdef BUG_SEAL_OVERTAKES_WRITE
#define IS_STEADY(d) true
#else
#define IS_STEADY(d) (writingAt != d)
#endif
inline seal(d) {
  atomic { if :: IN(holders, d) && ANSWERS(d) && IS_STEADY(d) -> sealed = sealed | 1 << d; asked = asked | 1 << d :: skip fi }
}

inline list(d) {
  atomic {
    if
    :: IN(asked, d) && ANSWERS(d) -> heard = heard | 1 << d; listed = listed | 1 << d & 7;
       isListed = isListed || IN((has | garbled), d)
    :: skip
    fi }
}

proctype repairer(byte spare) {
  byte holders, asked, heard, seen, victim;
  bool isListed;
  atomic {
#ifndef BUG_SEAL_ONLY_AT_HOLDERS
    isSealed = true;
#endif
    holders = named; seen = rev };
#if defined(BUG_LIST_BEFORE_SEAL)
  asked = holders; list(0); list(1); list(2); seal(0); seal(1); seal(2);
#elif defined(BUG_SEAL_ONLY_IN_RECORD)
  asked = holders; list(0); list(1); list(2);
#else
  seal(0); seal(1); seal(2);
  atomic { asked = asked | holders & 24 };   /* a spare is born sealed */
  list(0); list(1); list(2); list(3); list(4);
#endif
  /* What no holder can send is skipped only if no record or intent names it. */
  atomic {
    asked = 0;
    if
    :: heard == 0 -> goto done
    :: heard != 0 && !isListed
    :: isListed && (has & holders & ~lost) && !IN(lost, spare) -> has = has | 1 << spare
#ifdef BUG_NO_READ_BACK
    :: isListed
#endif
#ifdef BUG_NOT_FOUND_IS_DELETED
    :: isListed && (holders & ~has & ~lost)
#endif
    :: isListed && isUnneeded
    fi };
  atomic {
#ifndef BUG_SWAP_UNCONDITIONAL
    if :: rev == seen :: else -> goto done fi;
#endif
    rev++;
    named = holders | 1 << spare;
#ifdef BUG_ONE_LISTING
    if :: true
#else
    if :: COUNT((heard & complete)) >= 2
#endif
       -> complete = complete | 1 << spare;
          select(victim : 0 .. 2);
          named = named & ~(1 << victim); complete = complete & named; dropped = dropped | 1 << victim
       :: else
    fi };
done: skip
}

/* The trash has approved it. */
proctype deleter() {
  atomic { isAcknowledged -> isUnneeded = true };
end: do :: has = has & ~1 :: has = has & ~2 :: has = has & ~4 od
}

/* Only an order in the record lets a holder erase a volume. Not being named is no such order. */
active proctype eraser() {
end: do
#ifdef BUG_ERASE_IF_UNNAMED
  :: atomic { has & ~named & 31 -> has = has & (named | 1 << ORIGINAL) }
#endif
  :: atomic { has & dropped -> has = has & ~dropped }
  od
}

active proctype misfortune() {
  byte d;
  bool wasSealed;
end: do
  :: atomic {
       faults < 2 -> faults++; select(d : 0 .. 3);
       lost = lost | 1 << d; has = has & ~(1 << d); harmed = harmed | 1 << d; d = 0 }
  :: atomic {
       faults < 2 && !hadUnseenFault -> faults++; harmed = harmed | 1; isStarting = true;
#ifndef LIMIT_TWO_UNSEEN_FAULTS
       hadUnseenFault = true;
#else
       if :: has = has & ~2; harmed = harmed | 2 :: skip fi;
#endif
       if
       :: writingAt = (writingAt == 0 -> NOWHERE : writingAt)
       :: !isCloned -> isCloned = true; sealed = sealed | IN(sealed, 0) << ORIGINAL;
          writingAt = (writingAt == 0 -> ORIGINAL : writingAt)
       fi;
       if :: has = has & ~1; garbled = garbled & ~1 :: skip fi;
       sealed = sealed & ~1 };
     /* It reads the record before it takes writes. */
     wasSealed = isSealed;
     atomic {
#ifndef BUG_TRUST_OWN_SEAL
       sealed = sealed | wasSealed;
#endif
       wasSealed = false; isStarting = false }
  od
}

init {
#if defined(WITH_TWO_REPAIRERS) || defined(BUG_SWAP_UNCONDITIONAL)
  atomic { run repairer(3); run repairer(4) };
#else
  atomic { run repairer(3); run deleter() };
#endif
end: atomic {
    NEEDED && (!(has & named) || (complete & ~harmed & ~has)) -> assert(false) }
}
