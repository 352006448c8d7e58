/* When a disk may be called drained.
 *
 * A node, whose table of disks may be of any age, opens a volume on the disk and writes to it. The operator orders
 * a drain. The worker that leads reads that order, then counts the disk's volumes, and moves any that it finds.
 *
 * Once the disk is called drained, no write may be acknowledged that has a copy on it. Each -DBUG_* breaks that.
 * So a volume that names it afterwards has no acknowledged object, and its repair needs no second listing. */
bool isDraining, isNamed, isSealed, isHeld, isDrained;

active proctype writer() {
#ifdef BUG_LOOK_BEFORE_THE_VOLUME
  !isDraining;
  isNamed = true;
#else
  isNamed = true;
#ifndef BUG_DISK_TAKES_ANY_VOLUME
  !isDraining;                               /* the disk reads its own record as it first meets the volume */
#endif
#endif
  atomic { !isSealed -> isHeld = true; assert(!isDrained) }
}

active proctype operator() {
  isDraining = true
}

active proctype leader() {
  bool hasVolume;
#ifdef BUG_COUNT_BEFORE_THE_ORDER
  hasVolume = isNamed;
  isDraining;
#else
  isDraining;
  hasVolume = isNamed;
#endif
  if :: hasVolume -> isSealed = true; isHeld = false :: else fi;
  atomic { isDrained = true; assert(!isHeld) }
}
