/* Claims, logs and backups on five named disks, which a restore must read without etcd.
 *
 * An entry is acknowledged once three places have synced it, and a reader needs three answers. To delete
 * it is to write a tombstone in the same way, which goes only once no place has the entry. Places 0
 * to 4 form the first generation, and in the second, place 5 replaces place 0. Writers and readers
 * begin with either list, since theirs may be of any age. The second list is published only once three places
 * have closed the first, and place 5 has what they had.
 * Any place may fail to answer anyone.
 *
 * A read must find an entry that was acknowledged before it began, and must not find one whose
 * deletion was. So any two places can be lost. Each -DBUG_* must break that. */
#define IN(set, p) ((set >> p) & 1)
#define COUNT(set) (IN(set, 0) + IN(set, 1) + IN(set, 2) + IN(set, 3) + IN(set, 4) + IN(set, 5))
#define MEMBERS(isSecond) (isSecond -> 62 : 31)

byte entry, tombstone;
byte knowsSecond;                            /* these places refuse requests of the first generation */
bool hasCaughtUp, isWritten, isDeleting, isDeleted;

#ifdef BUG_OLD_LIST_IS_SERVED
#define SERVES(p) (IN(MEMBERS(isSecond), p))
#else
#define SERVES(p) (IN(MEMBERS(isSecond), p) && (isSecond || !IN(knowsSecond, p)))
#endif

/* Does `action` at `needed` places, one after another. */
#define AT(p, action) :: atomic { !IN(done, p) && SERVES(p) && COUNT(done) < needed -> action(p); done = done | 1 << p }
#define AT_ENOUGH(action) \
  do AT(0, action) AT(1, action) AT(2, action) AT(3, action) AT(4, action) AT(5, action) \
  :: atomic { COUNT(done) == needed -> done = 0; break } od
#ifdef BUG_NEW_LIST_USED_EARLY
#define CHOOSE_LIST atomic { if :: isSecond = false :: knowsSecond != 0 -> isSecond = true fi }
#else
#define CHOOSE_LIST atomic { if :: isSecond = false :: hasCaughtUp -> isSecond = true fi }
#endif

#define WRITE(p) entry = entry | 1 << p
#define BURY(p) entry = entry & ~(1 << p); tombstone = tombstone | 1 << p
#define LOOK(p) sawEntry = sawEntry || IN(entry, p); sawTombstone = sawTombstone || IN(tombstone, p)
#define CLOSE(p) knowsSecond = knowsSecond | 1 << p; LOOK(p)

active proctype writer() {
  byte done, needed = 3;
  bool isSecond;
#ifdef BUG_TWO_ACKNOWLEDGEMENTS
  needed = 2;
#endif
  CHOOSE_LIST; AT_ENOUGH(WRITE);
  isWritten = true;
  isDeleting = true;
  CHOOSE_LIST; AT_ENOUGH(BURY);
  isDeleted = true;
#ifdef BUG_TOMBSTONE_GOES_EARLY
  tombstone = 0
#else
  /* No place of either list has the entry, and no catching up is under way that could bring it. */
  atomic { entry == 0 && (knowsSecond == 0 || hasCaughtUp) -> tombstone = 0 }
#endif
}

/* etcd has decided on the second list. */
active proctype replacer() {
  byte done, needed = 3;
  bool isSecond, sawEntry, sawTombstone;
#ifdef BUG_CATCH_UP_FROM_TWO
  needed = 2;
#endif
  AT_ENOUGH(CLOSE);
  atomic {
    if
    :: sawTombstone -> BURY(5)
    :: !sawTombstone && sawEntry && !IN(tombstone, 5) -> WRITE(5)
    :: else
    fi;
    hasCaughtUp = true }
}

active proctype reader() {
  byte done, needed = 3;
  bool isSecond, sawEntry, sawTombstone, wasDeleted;
  atomic { isWritten -> wasDeleted = isDeleted };
#ifdef LIMIT_UNSEEN_ROLLBACK
  entry = entry & ~2;
#endif
  CHOOSE_LIST; AT_ENOUGH(LOOK);
  if
  :: wasDeleted -> assert(!sawEntry || sawTombstone)
  :: !wasDeleted && !isDeleting -> assert(sawEntry)
  :: else
  fi
}
