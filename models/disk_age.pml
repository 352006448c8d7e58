/* How a disk proves its id and its age, and when its "not found" counts.
 *
 * A disk's label has an id and two random marks, the last and the next. etcd keeps one mark for each id.
 * At its start, and again on a timer, a server syncs a new next mark to its label, and then swaps it for the
 * last in etcd. It serves only once that has succeeded. A counter would not do: a disk and its clone
 * would count alike.
 *
 * Three servers hold a volume. The first two may crash at any step, and come back with an empty disk,
 * with another's disk, or with a copy of their own from any earlier moment. Requests name an id. An
 * object is written to all three, and then a reader asks for it. At most one disk is so little out
 * of date that no mark shows it.
 *
 * The reader must never conclude that the object is absent. Each -DBUG_* must make it do so. */
typedef Disk { byte id, last, next; bool has };
Disk disk[3], copy[2];
byte mark[6], fresh = 1;                     /* etcd's, by id; 0 is no id */
bool isServing[3], hadUnseenFault;

#define LAST_MARK 6
#define IS_CURRENT(d) (d.id != 0 && (mark[d.id] == d.last || mark[d.id] == d.next))
#ifdef BUG_REQUEST_NAMES_NO_ID
#define ANSWERS(s) isServing[s]
#else
#define ANSWERS(s) (isServing[s] && disk[s].id == s + 1)
#endif
#define DENIES(s) (ANSWERS(s) && !disk[s].has)

inline assign(to, from) { to.id = from.id; to.last = from.last; to.next = from.next; to.has = from.has }

proctype server(byte s) {
  bool hasFailed;
start: atomic {
#ifdef BUG_EMPTY_DISK_KEEPS_ID
    if :: disk[s].id == 0 -> disk[s].id = s + 1; disk[s].last = mark[s + 1] :: else fi;
#endif
#ifdef BUG_AGE_UNCHECKED
    disk[s].id != 0 && fresh <= LAST_MARK ->
#else
    IS_CURRENT(disk[s]) && fresh <= LAST_MARK ->
#endif
    disk[s].last = mark[disk[s].id]; disk[s].next = fresh; fresh++ };
  if
  :: atomic { mark[disk[s].id] = disk[s].next; isServing[s] = true }
  :: goto start
  fi;
  do
  :: goto start
  :: atomic { copy[s].id == 0 -> assign(copy[s], disk[s]) }
  :: atomic {
       !hasFailed -> hasFailed = true; isServing[s] = false;
       if
       :: disk[s].id = 0; disk[s].has = false
       :: /* another disk of this store, which is sound */
          disk[s].id = 4 + s; disk[s].last = 0; disk[s].has = false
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
