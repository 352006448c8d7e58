/* What compaction.pml leaves out: a record that names two objects, in different cells.
 *
 * A pack has two chunks (bits 1 and 2), and a file needs chunk 1. The pack begins with one copy, in
 * cell 1. At any time two menders add or replace a copy, the pack is rewritten by a compaction or a
 * repair, strays are trashed, the trash is emptied, and cell 1 is retired. A GET may fail, a PUT may
 * store less than it was sent, and a DELETE may land at any time after it was approved. One object
 * rots, and one cell is lost.
 *
 * Four things must hold.
 * 1. No object that the record names is deleted, or lies in a retired cell, or beside the other copy.
 * 2. Once the record has had two copies, one fault leaves the chunk in an object that it names,
 *    unless a repair has had to make do with one copy since.
 * 3. No deletion takes the last sound copy of the chunk, even after both faults.
 * 4. No mender makes the record name an object that it wrote unsound.
 * Each -DBUG_* removes one rule, and must break one of them. */
byte first = 1, second, present = 3, rev;    /* the record; 0 is no object */
byte holds[6], cell[6];                      /* the sound chunks in each object, and where it is */
bool intent[6], trashed[6];
byte lost, faults;
bool closed, retired;                        /* of cell 1 */
bool wasDouble, deleting;

#define NAMED(k) (first == k || second == k)
#define READ(k)  (k != 0 && cell[k] != lost -> holds[k] : 0)
#define WHOLE(k) ((READ(k) & present) == present)
#define ANYWHERE ((READ(1) | READ(2) | READ(3) | READ(4) | READ(5)) & 1)
#define IN_CELL_ONE (cell[first] == 1 || cell[second] == 1)

#ifdef BUG_OLD_COLLECTOR      /* a release that ignores the second object, which format.pml shuts out */
#define SEEMS_NAMED(k) (first == k)
#else
#define SEEMS_NAMED(k) NAMED(k)
#endif
#if defined(BUG_NO_INTENT)
#define MAY_NAME(k) (!(closed && cell[k] == 1))
#elif defined(BUG_PUBLISH_IN_CLOSED_CELL)
#define MAY_NAME(k) intent[k]
#else
#define MAY_NAME(k) (intent[k] && !(closed && cell[k] == 1))
#endif

/* The writer's view of the cells may be of any age, so it chooses any but `taken`. */
inline stage(k, chunks, taken) {
  atomic {
    if :: taken != 1 -> cell[k] = 1 :: taken != 2 -> cell[k] = 2 :: taken != 3 -> cell[k] = 3 fi;
    intent[k] = true };
  atomic {
    if :: holds[k] = chunks :: holds[k] = chunks & 2 fi;
#ifndef BUG_NO_READ_BACK
    if :: READ(k) != chunks -> goto done :: else fi
#endif
  }
}

/* It keeps either copy, since a failed GET or a drained cell can turn it against the other. */
proctype mender(byte k) {
  byte kept, other, has, got, seen;
  atomic {
    if :: kept = first; other = second :: second != 0 -> kept = second; other = first fi;
    has = present; seen = rev };
  atomic {
    if :: got = READ(kept) :: other != 0 -> got = READ(other) fi;
#ifndef BUG_SOURCE_UNVERIFIED
    if :: got != has -> goto done :: else fi
#endif
  };
#ifdef BUG_SAME_CELL
  stage(k, got, 0);
#else
  stage(k, got, cell[kept]);
#endif
  atomic {
#ifdef BUG_SECOND_UNCONDITIONAL
    seen = rev;
#endif
    if
    :: rev == seen && MAY_NAME(k) ->
       assert(got == present);
       trashed[other] = other != 0; intent[k] = false; first = kept; second = k; rev++;
       wasDouble = wasDouble || faults == 0
    :: else
    fi };
done: atomic { kept = 0; other = 0; has = 0; got = 0; seen = 0 }
}

/* A compaction drops chunk 2. A repair takes each chunk from whichever copy has it. */
proctype rewrite() {
  byte chunks, seen; bool both, isRepair;
  atomic {
    if :: chunks = 1 :: chunks = present; isRepair = true fi;
    both = second != 0; seen = rev;
    if :: ((READ(first) | READ(second)) & chunks) != chunks -> goto done :: else fi;
#ifdef BUG_COMPACT_ONE_COPY
    both = false;
#endif
    if :: isRepair -> both = false :: skip fi };
  stage(4, chunks, 0);
  if :: both -> stage(5, chunks, cell[4]) :: else fi;
  atomic {
    if
    :: rev == seen && MAY_NAME(4) && (!both || MAY_NAME(5)) ->
       trashed[first] = true; trashed[second] = second != 0; intent[4] = false; intent[5] = false;
       first = 4; second = (both -> 5 : 0); present = chunks; rev++;
       wasDouble = wasDouble && (both || !isRepair)
    :: else
    fi };
done: atomic { chunks = 0; seen = 0; both = false; isRepair = false }
}

proctype collector() {
  byte k;
  atomic {
    if :: k = 1 :: k = 2 :: k = 4 fi;
    if :: trashed[k] :: holds[k] != 0 && !SEEMS_NAMED(k) -> intent[k] = false; trashed[k] = true :: else -> goto done fi };
  atomic {
    if
    :: SEEMS_NAMED(k) || !WHOLE(first) -> goto done
#if defined(BUG_DELETE_WHILE_SHORT)
    :: second != 0 && !WHOLE(second) -> goto done
#elif defined(BUG_DELETE_READS_ONE_COPY)
    :: second == 0 -> goto done
#else
    :: !WHOLE(second) -> goto done
#endif
    :: else -> deleting = true
    fi };
  atomic {
    assert(!NAMED(k));
    if :: ANYWHERE -> holds[k] = 0; assert(ANYWHERE) :: else -> holds[k] = 0 fi;
    deleting = false };
done: k = 0
}

/* The cell is closed in the pack's own partition before its records are looked at. */
proctype retire() {
#ifdef BUG_LOOK_BEFORE_CLOSING
  !IN_CELL_ONE; closed = true;
#else
  closed = true; !IN_CELL_ONE;
#endif
  retired = true
}

/* No protocol can help if both copies fail between being read and another object's deletion. */
proctype rot() {
  atomic { !deleting -> faults++;
    if :: holds[first] = holds[first] & 2 :: holds[second] = holds[second] & 2 fi }
}

proctype loseCell() { atomic { faults++; if :: lost = 1 :: lost = 2 fi } }

proctype invariant() {
  end: atomic {
    (retired && IN_CELL_ONE) || cell[first] == cell[second] ||
    (wasDouble && faults <= 1 && !((READ(first) | READ(second)) & 1)) -> assert(false) }
}

init {
  atomic { holds[1] = 3; cell[1] = 1;
    run mender(2); run mender(3); run rewrite(); run collector(); run retire(); run rot(); run loseCell();
    run invariant() }
}
