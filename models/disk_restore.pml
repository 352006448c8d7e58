/* A restore on own disks, from a backup that is older than a volume's moves, or than the volume.
 *
 * One copy stands for all three. The volume begins on disk 0, and may move twice, the second time to a disk that
 * joined after the backup. Each holder keeps the volume's id and generation beside it, and each disk
 * is entered in the logs (disk_logs.pml) before it takes a volume. Then etcd is lost. A restore
 * asks the disks, any of which may be away and return later. The restored store makes a new volume.
 *
 * Three things must hold.
 * 1. The object stays on some disk.
 * 2. The restore ends with a record that names a disk which has it, or names such a disk as missing.
 * 3. No new volume gets the id of an old one.
 * Each -DBUG_* must break one of them. */
#define IN(set, d) ((set >> d) & 1)

/* The record. Generation 0 is no record. An order to erase names a disk and the generation that it held. */
byte holder, generation, erasedDisk, erasedGeneration;
byte held[3];                                /* the generation on each disk, or 0 */
byte logged = 3, backedUpHolder, backedUpGeneration;
bool isLost, isRestored;

inline move(to) {
  atomic {
    !isLost ->
#ifndef BUG_DISK_UNLOGGED
    logged = logged | 1 << to;
#endif
    held[to] = generation + 1 };
  atomic { !isLost -> erasedDisk = holder; erasedGeneration = generation; holder = to; generation++ }
}

active proctype store() {
  move(0); move(1);
  if :: move(2) :: move(0) fi
}

/* A holder may act on what it has read at any later time. */
active [3] proctype eraser() {
  byte d = _pid - 1, order;
end: do
  :: atomic { (!isLost || isRestored) && held[d] != 0 ->
       if
       :: erasedDisk == d && erasedGeneration != 0 -> order = erasedGeneration
#ifdef BUG_ERASE_WITHOUT_RECORD
       :: isRestored && generation == 0 -> order = held[d]
#endif
       :: else -> order = 0
       fi };
     atomic {
#ifdef BUG_ORDER_NAMES_NO_GENERATION
       if :: order != 0 -> held[d] = 0 :: else fi;
#else
       if :: order == held[d] -> held[d] = 0 :: else fi;
#endif
       order = 0;
       assert(held[0] + held[1] + held[2] > 0) }
  od
}

inline ask(d) {
  atomic {
    if
    :: IN(known, d) && held[d] > newest -> newest = held[d]; holder = d; generation = newest
    :: IN(known, d) && held[d] <= newest
    :: IN(known, d) -> missing = missing | 1 << d
    :: !IN(known, d)
    fi }
}

init {
  byte known, missing, newest, newId;
  atomic { backedUpHolder = holder; backedUpGeneration = generation };
  atomic {
    generation != 0 -> isLost = true;
    holder = backedUpHolder; generation = backedUpGeneration; erasedGeneration = 0; known = logged };
#ifndef BUG_BACKUP_IS_BELIEVED
  ask(0); ask(1); ask(2);
#endif
  atomic {
#ifdef BUG_MISSING_DISKS_UNNAMED
    missing = 0;
#endif
    assert(generation != 0 && held[holder] != 0
      || IN(missing, 0) && held[0] || IN(missing, 1) && held[1] || IN(missing, 2) && held[2]);
    isRestored = true };
  /* The old volume's id is 1. An id begins with the store's epoch, which the restore has raised. */
#ifdef BUG_IDS_ARE_COUNTED
  newId = (generation == 0 -> 1 : 2);
#else
  newId = 16 + 1;
#endif
  assert(newId != 1)
}
