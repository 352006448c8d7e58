/* A partition that moves between etcd groups, of which one comes back from old disks
 * (`metadata/src/etcd/placement.rs`, `regrouping.rs` and `store/src/provenance.rs`).
 *
 * A second group is added, gets the partition, gives it back and is retired. `move.pml` shows that a move
 * can be taken as a handover and an opening. Meanwhile a node names an object, pins it and writes it. At
 * any moment either group goes back to any earlier state. The witness hears only what the mover tells it.
 * A collector that remembers nothing asks either group, and deletes the object if it finds no pin.
 *
 * Checked:
 *   - a pinned object is never deleted;
 *   - a loss of a group's receipt of the partition is noticed once the old copy has been deleted;
 *   - if nothing is lost, nothing is refused, and the position in the object's name is reached, also once
 *     its group is retired. */
mtype = { EMPTY, FILLED, SERVING, GONE };

typedef Group {
  mtype state;
  byte generation;
  bool has_pin;
  byte count;             /* the batches of the node's run */
  byte progress;          /* the mover's batches; those of others would only add to them */
  /* The rest is the group list, in the first group. */
  bool lists_second, has_retired_second;
  byte retired_count
};
Group group[2], old;

byte witnessed[2], floor[2];   /* the progress that the witness has, and that the mover has seen */
byte received[2];              /* a group's progress at an opening whose old copy has been deleted */
byte named_in, in_name;        /* the position in the object's name: a group, and a count */
bool is_written, went_back;

inline assign(to, from) {
  to.state = from.state; to.generation = from.generation; to.has_pin = from.has_pin; to.count = from.count;
  to.progress = from.progress; to.lists_second = from.lists_second;
  to.has_retired_second = from.has_retired_second; to.retired_count = from.retired_count
}

/* A group that is behind what a process has seen refuses it. */
#define IS_WHOLE(g) (group[g].progress >= floor[g])
inline wrote(g) { group[g].progress++; floor[g] = group[g].progress }

#define IS_LIVE(g) (g == 0 || (group[0].lists_second && !group[0].has_retired_second))
#ifdef BUG_GENERATIONS_ARE_NOT_COMPARED
#define IS_OUTDATED(g) false
#else
#define IS_OUTDATED(g) (IS_LIVE(1) && group[g].state == SERVING && group[1 - g].generation > group[g].generation)
#endif
#define IS_CURRENT(g) (!IS_LIVE(g) || (group[g].progress >= witnessed[g] && !IS_OUTDATED(g)))
#define CONFIRMS (IS_CURRENT(0) && IS_CURRENT(1))
#define HAS_REACHED ((IS_LIVE(named_in) -> group[named_in].count : group[0].retired_count) >= in_name)

inline tell_witness() { d_step { witnessed[0] = floor[0]; witnessed[1] = floor[1] } }

inline move(from, to, next) {
  d_step {
    IS_WHOLE(from) && IS_WHOLE(to) ->
    group[to].state = FILLED; group[to].has_pin = group[from].has_pin; wrote(to);
    group[from].state = GONE; group[from].generation = next; wrote(from)
  };
  d_step { IS_WHOLE(to) -> group[to].state = SERVING; group[to].generation = next; wrote(to) };
#ifndef BUG_THE_OLD_COPY_GOES_UNWITNESSED
  tell_witness();
#endif
  d_step {
    IS_WHOLE(from) -> group[from].state = EMPTY; group[from].has_pin = false; wrote(from); received[to] = floor[to]
  }
}

proctype mover() {
  d_step { group[0].lists_second = true; wrote(0) };
  tell_witness();
  move(0, 1, 1);
  move(1, 0, 2);
  d_step {
    IS_WHOLE(0) && IS_WHOLE(1) ->
#ifndef BUG_COUNTS_GO_WITH_A_RETIRED_GROUP
    group[0].retired_count = group[1].count;
#endif
    group[0].has_retired_second = true; wrote(0)
  }
}

/* Its route, and so its first guess at a position, may be of either group. */
proctype uploader() {
  byte g;
  atomic { select(named_in : 0 .. 1); select(g : 0 .. 1); in_name = 1 };
  d_step { group[g].state == SERVING -> group[g].has_pin = true; group[g].count++ };
#ifndef BUG_THE_NAME_STAYS_AFTER_A_MOVE
  named_in = g;
#endif
  is_written = true
}

proctype old_disks() {
  byte g;
  atomic { select(g : 0 .. 1); assign(old, group[g]) };
  d_step { IS_LIVE(g) -> assign(group[g], old); went_back = true }
}

proctype collector() {
  byte g;
  atomic { is_written -> select(g : 0 .. 1) };
  group[g].state == SERVING && !group[g].has_pin;
  CONFIRMS;
  HAS_REACHED;
  assert(false)
}

init {
  atomic { group[0].state = SERVING; group[1].state = EMPTY; run mover(); run uploader(); run old_disks(); run collector() };
  if
  :: !went_back && !CONFIRMS
  :: !went_back && is_written && !HAS_REACHED
  :: CONFIRMS && (group[0].progress < received[0] || (IS_LIVE(1) && group[1].progress < received[1]))
  fi;
  assert(false)
}
