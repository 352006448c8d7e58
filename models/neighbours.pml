/* One of two groups goes back to old disks (crates/metadata/src/etcd/neighbours.rs). Two processes
 * write to it, and then make writes in the other group that rest on those. No checkpoint and no
 * node's file shows the loss. The promises are these:
 *   - no node starts while a write in the other group rests on one that was lost;
 *   - no sound group is ever stopped. */
#define MOST 2

byte batches[2];          /* in the group that may go back: how many each process has written */
byte sighted[2];          /* in the other group: what each process said of that count */
byte sighted_progress;
byte relied_on[2];        /* what only the assertions know */
bool went_back;

#define PROGRESS (batches[0] + batches[1])

active [2] proctype writer() {
  byte known;
  end: do
  :: atomic { known < MOST && batches[_pid] == known -> batches[_pid]++; known++ }
  :: atomic { relied_on[_pid] < known -> relied_on[_pid] = known;
#ifndef BUG_NO_SIGHTING
       sighted[_pid] = known;
       sighted_progress = (known > sighted_progress -> known : sighted_progress)
#endif
     }
  od
}

active proctype starter() {
  byte said[2], owed[2], found[2], floor;
#ifdef BUG_GROUP_IS_READ_FIRST
  atomic { found[0] = batches[0]; found[1] = batches[1] };
#endif
  atomic { said[0] = sighted[0]; said[1] = sighted[1]; floor = sighted_progress;
           owed[0] = relied_on[0]; owed[1] = relied_on[1] };
  atomic {
#ifndef BUG_GROUP_IS_READ_FIRST
    found[0] = batches[0]; found[1] = batches[1];
#endif
    if
    :: PROGRESS < floor -> assert(went_back)
#ifndef BUG_PROGRESS_ALONE
    :: found[0] < said[0] || found[1] < said[1] -> assert(went_back)
#endif
    :: else -> assert(found[0] >= owed[0] && found[1] >= owed[1])
    fi }
}

active proctype accident() {
  end: atomic {
    PROGRESS > 0 -> went_back = true;
    do :: batches[0] > 0 -> batches[0]-- :: batches[1] > 0 -> batches[1]-- :: break od
  }
}
