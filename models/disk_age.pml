/* How a disk proves its id and its age, and when its "not found" counts.
 *
 * A disk's label has an id, the last mark that it saw in etcd, and every random mark that it has made since.
 * At its start, and again on a timer, a server syncs a new mark to its label, and then swaps it for the one that
 * it has read in etcd. It serves only once that has succeeded, and a swap that it has given up may land later.
 * A counter would not do: a disk and its clone would count alike.
 *
 * Three servers hold a volume. The first two may crash at any step, and come back with an empty disk,
 * with another's disk, or with a copy of their own from any earlier moment. Requests name an id. An
 * object is written to all three, and then a reader asks for it. At most one disk is so little out
 * of date that no mark shows it.
 *
 * The reader must never conclude that the object is absent, and a disk that has come to no harm must never take
 * itself for old. Each -DBUG_* must break one of these. */
typedef Disk { byte id, last, pending; bool has };
Disk disk[3], copy[2];
byte mark[6], fresh = 1;                     /* etcd's, by id; 0 is no id */
bool isServing[3], hadUnseenFault;
byte lateFrom, lateMark;                     /* a swap for id 1 that is still on its way */

#define LAST_MARK 6
#define IS_CURRENT(d) (d.id != 0 && (mark[d.id] == d.last || (d.pending >> mark[d.id] & 1)))
#ifdef BUG_REQUEST_NAMES_NO_ID
#define ANSWERS(s) isServing[s]
#else
#define ANSWERS(s) (isServing[s] && disk[s].id == s + 1)
#endif
#define DENIES(s) (ANSWERS(s) && !disk[s].has)

inline assign(to, from) { to.id = from.id; to.last = from.last; to.pending = from.pending; to.has = from.has }

proctype server(byte s) {
  bool hasFailed;
  byte next;
start: atomic {
    assert(hasFailed || IS_CURRENT(disk[s]));
#ifdef BUG_EMPTY_DISK_KEEPS_ID
    if :: disk[s].id == 0 -> disk[s].id = s + 1; disk[s].last = mark[s + 1] :: else fi;
#endif
#ifdef BUG_AGE_UNCHECKED
    disk[s].id != 0 && fresh <= LAST_MARK ->
#else
    IS_CURRENT(disk[s]) && fresh <= LAST_MARK ->
#endif
    if :: disk[s].last != mark[disk[s].id] -> disk[s].last = mark[disk[s].id]; disk[s].pending = 0 :: else fi;
#ifdef BUG_ONE_PENDING_MARK
    disk[s].pending = 0;
#endif
    disk[s].pending = disk[s].pending | 1 << fresh; next = fresh; fresh++ };
  atomic {
    if
    :: mark[disk[s].id] == disk[s].last -> mark[disk[s].id] = next; next = 0; isServing[s] = true
    :: disk[s].id == 1 && lateMark == 0 -> lateFrom = disk[s].last; lateMark = next; next = 0; goto start
    :: next = 0; goto start
    fi };
  do
  :: goto start
  :: atomic { copy[s].id == 0 -> assign(copy[s], disk[s]) }
  :: atomic {
       !hasFailed -> hasFailed = true; isServing[s] = false;
       if
       :: disk[s].id = 0; disk[s].pending = 0; disk[s].has = false
       :: /* another disk of this store, which is sound */
          disk[s].id = 4 + s; disk[s].last = 0; disk[s].pending = 0; disk[s].has = false
       :: copy[s].id != 0 && !IS_CURRENT(copy[s]) -> assign(disk[s], copy[s])
#ifdef LIMIT_TWO_UNSEEN_FAULTS
       :: IS_CURRENT(copy[s]) -> assign(disk[s], copy[s])
#else
       :: IS_CURRENT(copy[s]) && !hadUnseenFault -> hadUnseenFault = true; assign(disk[s], copy[s])
#endif
       fi;
       goto start }
  od
}

active proctype lateSwap() {
end: do
  :: atomic { lateMark != 0 -> mark[1] = (mark[1] == lateFrom -> lateMark : mark[1]); lateFrom = 0; lateMark = 0 }
  od
}

init {
  atomic {
    disk[0].id = 1; disk[1].id = 2; disk[2].id = 3; isServing[2] = true;
    run server(0); run server(1) };
  atomic { ANSWERS(0) && ANSWERS(1) -> disk[0].has = true; disk[1].has = true; disk[2].has = true };
#ifdef BUG_ONE_DENIAL
  atomic { DENIES(0) -> assert(false) }
#else
  /* The two answers may come at different times. */
  DENIES(0);
  atomic { DENIES(1) -> assert(false) }
#endif
}
