/* Writes that were lost before the witness saw them (`metadata/src/position.rs`,
 * `metadata/src/etcd/runs.rs` and `store/src/provenance.rs`).
 *
 * A node names an object, pins its upload, writes the object, makes the root, and notes its count on its own
 * disk. At any moment the metadata may go back to any earlier state, and the node may restart with
 * or without its disk. Other nodes go on writing, and a collector deletes what nothing refers to.
 *
 * Checked:
 *   - an object whose pin was lost is never deleted;
 *   - a node that knows of a lost write, from its memory or from its disk, is never answered again;
 *   - a store that has lost nothing is never refused.
 * An upload whose pin survives, and whose root does not, is like one that was abandoned. Only the
 * node's memory or disk can tell the two apart. */
#define PINNED 1
#define ROOTED 2

byte own;             /* the batches of the node's run that the metadata has */
byte others;          /* the batches of all other runs */
byte seen, on_disk;   /* the count in the node's memory, and in its file */
byte in_name;
bool is_written, went_back;
byte kept = 255;      /* how many of the run's batches survived */

#ifdef BUG_ONE_COUNT_FOR_ALL_RUNS
#define COUNT (own + others)
#else
#define COUNT own
#endif

inline commit() {
  atomic {
#ifndef BUG_NO_CONDITION
    if :: COUNT < seen -> assert(went_back); goto restart :: else fi;
#endif
    assert(!went_back);
    own++; made = own; seen = COUNT
  }
}

active proctype node() {
  byte made, noted;
#ifdef BUG_NAME_LEAVES_OUT_THE_PIN
  in_name = seen; commit();
#else
#ifdef BUG_NEXT_IS_TAKEN_AFTER_THE_PIN
  commit(); in_name = seen + 1;
#else
  in_name = seen + 1; commit();
#endif
#endif
  is_written = true;
  commit();
  atomic { on_disk = seen; noted = made };
restart:
  atomic {
    if :: on_disk = 0; noted = 0 :: skip fi;
#ifdef BUG_DISK_IS_NOT_READ
    on_disk = 0;
#endif
    if :: COUNT < on_disk -> assert(went_back) :: else -> assert(noted <= kept) fi
  }
}

active proctype other_nodes() { others++; others++ }

active proctype accident() {
  atomic {
    own > 0 ->
    select(kept : 0 .. own - 1);
    own = kept; went_back = true
  }
}

active proctype collector() {
  atomic {
    is_written && own < ROOTED ->
#ifdef BUG_NAME_IS_NOT_READ
    in_name = 0;
#endif
    if :: COUNT < in_name -> assert(went_back) :: else -> assert(kept >= PINNED) fi
  }
}
