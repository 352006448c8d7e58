/* Moving one partition between two etcd groups while it serves (`metadata/src/etcd/assignments.rs`, `mover.rs`,
 * `router.rs` and `regrouping.rs`).
 *
 * Each group is linearizable, so each d_step is one transaction or one read in one group. Every write is
 * conditional on the version of the group's assignment, and no version is used twice. Two movers run at once, in
 * either direction, and each may stop for ever at any step. A third worker deletes unused copies, and closes
 * a group that is to be retired. Nodes have any out-of-date route, break freezes, and open copies.
 *
 * Checked: every read and every commit meets the partition's true records; exactly one group answers for it
 * or may be opened; a closed group stays closed; and a commit that was given up on does not land after the
 * partition has moved. `move_rollback.pml` has the groups that go back in time. */
#define PIN 1
#define ROOT 2

mtype = { EMPTY, FILLING, SERVING, LEAVING, FROZEN, GONE, CLOSED };
mtype state[2];
byte version[2];
byte names[2];            /* the attempt of LEAVING and FROZEN, or the copy of GONE */
byte records[2];          /* a set of PIN and ROOT */
byte dirty[2];            /* the keys in the dirty lists */
byte truth;
bool is_retired, has_moved;

#define ANSWERS(g) (state[g] == SERVING || state[g] == LEAVING || state[g] == FROZEN)
#define MAY_OPEN(g) (state[1 - g] == GONE && names[1 - g] == version[g])

inline enter(at, new_state, new_version) {
  state[at] = new_state; version[at] = new_version;
  dirty[at] = (new_state == SERVING || new_state == GONE -> 0 : dirty[at])
}

/* A pin is put, and then it is replaced by a root. */
inline commit(at) {
  assert(records[at] == truth);
#ifdef BUG_DELETES_ARE_NOT_LISTED
  dirty[at] = (state[at] == LEAVING -> dirty[at] | (truth == 0 -> PIN : ROOT) : dirty[at]);
#else
  dirty[at] = (state[at] == LEAVING -> dirty[at] | (truth == 0 -> PIN : PIN | ROOT) : dirty[at]);
#endif
  truth = (truth == 0 -> PIN : ROOT); records[at] = truth
}

/* The first batch of a copy was also sent once more, and that lands at any later time. */
proctype late_copy(byte me, to, read) {
#ifdef BUG_A_BATCH_KEEPS_THE_VERSION
  end: d_step { state[to] == FILLING && version[to] / 10 == me / 10 -> records[to] = records[to] | read }
#else
  end: d_step { version[to] == me + 2 -> records[to] = records[to] | read; version[to] = me + 3 }
#endif
}

/* Its versions are me + 1 and upwards. */
proctype mover(byte me) {
  byte from, to, target, source, read, keys;
end_a:
  atomic {
    select(from : 0 .. 1); to = 1 - from;
#ifdef BUG_A_CLOSED_GROUP_IS_FILLED
    !ANSWERS(to) -> target = version[to]
#else
    !ANSWERS(to) && state[to] != CLOSED -> target = version[to]
#endif
  };
end_b:
  d_step { ANSWERS(from) -> enter(from, LEAVING, me + 1); names[from] = me };
end_c:
#ifdef BUG_ANY_IDLE_TARGET_IS_EMPTIED
  d_step { !ANSWERS(to) -> enter(to, FILLING, me + 2); records[to] = 0; target = 0 };
#else
  d_step { version[to] == target -> enter(to, FILLING, me + 2); records[to] = 0; target = 0 };
#endif
  atomic { read = records[from]; run late_copy(me, to, read) };
end_d:
  if
  :: d_step { version[to] == me + 2 -> records[to] = read; version[to] = me + 3; read = 0; target = me + 3 }
  :: d_step { version[to] == me + 3 -> read = 0; target = me + 3 }
  fi;
freeze:
  skip;
#ifdef BUG_LISTS_ARE_READ_BEFORE_THE_FREEZE
  keys = dirty[from];
#endif
end_e:
  d_step {
    state[from] == LEAVING && names[from] == me && target < me + 7 ->
    source = target + 1; enter(from, FROZEN, source)
  };
#ifndef BUG_LISTS_ARE_READ_BEFORE_THE_FREEZE
  keys = dirty[from];
#endif
  read = records[from] & keys;
end_f:
  d_step {
    version[to] == target ->
    records[to] = records[to] & ~keys | read; target = target + 2; version[to] = target; read = 0; keys = 0
  };
#ifdef BUG_TARGET_OPENS_FIRST
  d_step { version[to] == target -> state[to] = SERVING; version[to] = 99 };
#endif
  atomic {
    if
#ifdef BUG_ANY_FREEZE_WILL_DO
    :: state[from] == FROZEN -> enter(from, GONE, me + 9); names[from] = target; has_moved = true
#else
    :: version[from] == source -> enter(from, GONE, me + 9); names[from] = target; has_moved = true
#endif
    :: else -> source = 0; goto freeze
    fi
  }
}

/* It works on the second group, or on the first, which is never retired. */
proctype cleaner() {
  byte g, seen;
end_a:
  atomic { select(g : 0 .. 1); !ANSWERS(g) -> seen = version[g] };
#ifndef BUG_A_COPY_IS_CLEARED_UNSETTLED
end_b:
  d_step { ANSWERS(1 - g) -> enter(1 - g, SERVING, (state[1 - g] == SERVING && version[1 - g] == 0 -> 0 : 1)) };
#endif
end_c:
#ifdef BUG_A_COPY_IS_CLEARED_ON_NO_CONDITION
  d_step { records[g] = 0; seen = 0 };
#else
  d_step { version[g] == seen -> enter(g, EMPTY, 2); records[g] = 0; seen = 0 };
#endif
end_d:
  d_step { g == 1 && state[g] == EMPTY -> enter(g, CLOSED, 3); is_retired = true }
}

proctype nodes(byte g) {
  end: do
#ifdef BUG_READS_DO_NOT_LOOK
  :: assert(records[g] == truth)
#endif
#ifdef BUG_A_FREEZE_STOPS_NO_COMMIT
  :: d_step { state[g] == FROZEN && truth != ROOT -> commit(g) }
#endif
#ifdef BUG_ANY_SERVING_HOLD_WILL_DO
  :: d_step { g == 0 && state[g] == SERVING -> assert(!has_moved) }
#else
  /* A commit that was sent before anything moved. */
  :: d_step { g == 0 && version[g] == 0 -> assert(!has_moved) }
#endif
  :: d_step { ANSWERS(g) -> assert(records[g] == truth) }
  :: d_step { (state[g] == SERVING || state[g] == LEAVING) && truth != ROOT -> commit(g) }
  :: d_step { state[g] == FROZEN -> enter(g, LEAVING, version[g] + 100) }
  /* Whoever has read GONE may open the copy at any later time, but only the first finds that version. */
  :: d_step { MAY_OPEN(g) -> enter(g, SERVING, version[g] + 100) }
  od
}

init {
  atomic {
    state[0] = SERVING; state[1] = EMPTY;
    run nodes(0); run nodes(1); run cleaner(); run mover(10); run mover(20)
  };
end:
  atomic {
    ANSWERS(0) + ANSWERS(1) + MAY_OPEN(0) + MAY_OPEN(1) != 1 || (is_retired && state[1] != CLOSED) -> assert(false)
  }
}
