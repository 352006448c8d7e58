/* Requests that gateways pass on to the legacy hub unread (crates/hub-takeover/src/passed/).
 * Each run tells one of five stories:
 *   Pushes: two pushes to one branch, a pass and a worker. The second push may be forced, which
 *           its gateway learns only afterwards. The hub's list of refs may be stale.
 *   Fetch:  a fetch and a worker, who must learn of it.
 *   Rename: a rename, the switch of the repository, and a creation under the new name.
 *   Pages:  two writes whose effects no gateway learns, and two workers with their markers
 *           (crates/hub-takeover/src/refs/marker.rs). A replica lists any earlier state.
 *   Unnamed: a write that names no repository and so takes no note, `migrate start`, and a worker.
 * A passed write may land at any later time, and cannot be applied anew. A branch is the set of pushes
 * that it holds. A timer may delete a note or break a seal at any moment. */
mtype = { Converting, Sealed, Switched, SetAside };

mtype state = Converting;
byte rev;
byte notes;               /* bit w: write w is on its way */
byte legacy, chunked;     /* bit w: push w is on the branch in that store */
byte logged, imported;    /* bit w: a gateway has recorded it; a pass has imported it */
byte late;                /* bit w: the forced push had been recorded before push w was sent, or is w */
bit rewritten;            /* a forced push is on record */
bit marked, searched;     /* git has reached the repository; the switch has looked for refs that only git lists */

bit started = 1;          /* `migrate start` has been given */

byte nameRev;             /* the revision of the new name's record */
bit renamed, born;        /* the hub has it under the new name; a repository was made here under that */

byte planned, markers;    /* bit w: write w's marker was planned last; the hub has it */
byte replica, replicaMarkers;

/* What only the assertions know. */
byte promised;            /* bit w: write w was acknowledged */
bit forced;               /* a forced push has landed */
bit usedGit, tired, renameAcknowledged;

/* Goes to `done` unless any switch has yet to list the refs. */
inline conclude(w) {
  if
  :: atomic { notes & w -> notes = notes & ~w }
  :: else ->
#ifdef BUG_LOST_NOTE_IGNORED
     skip
#else
     if :: state == Switched -> goto done :: state == Converting || state == SetAside -> skip fi
#endif
  fi
}

proctype push(byte w; bit forces) {
  marked = 1;
  end: atomic { state == Converting -> notes = notes | w;
                if :: rewritten || forces -> late = late | w :: else fi;
#ifdef BUG_EVERY_PUSH_EXCUSES     /* records a rewrite beforehand, in case it is one */
                rewritten = 1
#endif
  };
  atomic { if :: forces -> legacy = w; forced = 1 :: else -> legacy = legacy | w fi };
  if :: skip :: goto done fi;                       /* the gateway dies */
  atomic {
#ifndef BUG_PUSH_UNRECORDED
    logged = logged | w;
#endif
#ifndef BUG_REWRITE_UNRECORDED
    rewritten = rewritten | forces;
#endif
    skip
  };
  conclude(w);
  atomic { promised = promised | w; usedGit = 1 };
done: skip
}

proctype fetch() {
  end: state != Switched;
#ifndef BUG_MARKED_AFTER_LOOKING
  marked = 1;
#endif
#ifndef BUG_FETCH_UNCHECKED
  if :: state == Switched -> goto done :: state == Converting -> skip fi;
#endif
  atomic { marked = 1; usedGit = 1 };
done: skip
}

/* Reads the records, lists the branch, and goes to `refused` if the two disagree. */
inline listAndCheck() {
  atomic { known = logged; base = imported };
  atomic { if :: listed = legacy :: listed = 0; lied = 1 fi };
  if
  :: ((known | base) & ~listed) != 0 ->
#ifndef BUG_REWRITE_NOT_AWAITED
     if :: notes == 0 :: atomic { notes != 0 -> notes = 0; tired = 1 } fi;
#endif
     atomic {
       if
       :: ((rewritten -> known & late : known | base) & ~listed) != 0 ->
          assert(lied || tired); goto refused       /* a sound hub is believed */
       :: else
       fi }
  :: else
  fi
}

proctype pass() {
  byte listed, known, base, seen;
  bit lied;
  end: atomic { state == Converting -> seen = rev };
  listAndCheck();
  atomic { if :: rev == seen -> imported = listed :: else fi };
refused: skip
}

proctype worker() {
  byte listed, known, base, sealed;
  bit lied;
  end: atomic { state == Converting -> state = Sealed; rev++; sealed = rev };
#ifndef BUG_NOTES_IGNORED
  if :: notes == 0 :: atomic { notes != 0 -> notes = 0; tired = 1 } fi;
#endif
  listAndCheck();
  if :: renamed -> goto refused :: else fi;
#ifndef BUG_GIT_IGNORED
  searched = marked;
#endif
  atomic { if :: rev == sealed -> chunked = listed; state = Switched; rev++ :: else fi };
refused: skip
}

proctype page(byte w) {
  end: atomic { state == Converting -> notes = notes | w };
#ifdef BUG_MARKER_PLANNED_FIRST
  planned = w;
#endif
  legacy = legacy | w;
#if defined(BUG_MARKER_NAMED_ALIKE)
  planned = 1;
#elif !defined(BUG_MARKER_PLANNED_FIRST) && !defined(BUG_MARKER_UNPLANNED)
  planned = w;
#endif
  conclude(w);
  promised = promised | w;
done: skip
}

/* Its route is not listed, so it may change the branch. */
proctype unnamed(byte w) {
#ifndef BUG_UNLISTED_PASSED
  end: !started;
#endif
  legacy = legacy | w;
#if !defined(BUG_UNLISTED_PASSED) && !defined(BUG_START_NOT_READ_AGAIN)
  if :: started -> goto done :: else fi;
#endif
  promised = promised | w;
done: skip
}

proctype start() {
  /* The list is not stale about what was written before the start. */
  atomic { started = 1; replica = legacy; run markingWorker() }
}

proctype replicate() {
  end: do :: atomic { replica != legacy || replicaMarkers != markers -> replica = legacy; replicaMarkers = markers } od
}

proctype markingWorker() {
  byte listed, shown, wanted, sealed;
  end: atomic { state == Converting -> state = Sealed; rev++; sealed = rev };
  notes = 0;
  atomic { listed = replica; shown = replicaMarkers };
  wanted = planned;
  if
  :: (wanted & ~shown) != 0 ->
     markers = markers | wanted;
     atomic { if :: rev == sealed -> state = Converting; rev++ :: else fi }
  :: else ->
     markers = markers & ~shown;
     atomic { if :: rev == sealed -> chunked = listed; state = Switched; rev++ :: else fi }
  fi
}

proctype breakSeal() {
  end: atomic { state == Sealed -> state = Converting; rev++ }
}

proctype rename() {
  end: atomic { state == Converting -> notes = notes | 1 };
  atomic {
    if
    :: born -> goto done
    :: else -> notes = notes | 2;
#ifndef BUG_NEW_NAME_UNTOUCHED
       nameRev++
#endif
    fi };
  renamed = 1;
  atomic { if :: state != Switched -> state = SetAside; rev++ :: else fi };
  conclude(1);
  atomic {
    if
    :: notes & 2 -> notes = notes & ~2
    :: else -> nameRev++;                           /* the new name is adopted, unless it is taken */
       if :: born -> goto done :: else fi
    fi };
  renameAcknowledged = 1;
done: skip
}

proctype create() {
  byte seen;
  seen = nameRev;
  if :: !(notes & 2) :: atomic { notes & 2 -> notes = notes & ~2; tired = 1 } fi;
#ifdef BUG_CLAIM_ON_A_LATER_READ
  seen = nameRev;
#endif
  end: !renamed;
  atomic { if :: nameRev == seen -> born = 1; nameRev++ :: else fi }
}

/* A forced push may take with it any push that was sent before it was recorded. */
#define OWED (forced -> promised & late : promised)

active proctype invariant() {
  end: if
  :: atomic { state == Switched && (OWED & ~chunked) != 0 -> assert(false) }
  :: atomic { state == Switched && usedGit && !searched -> assert(false) }
  :: atomic { renameAcknowledged && (state == Switched || born) -> assert(false) }
  :: atomic { renamed && born && !tired -> assert(false) }
  fi
}

init {
  atomic {
    if
    :: run push(1, 0);
       if :: run push(2, 0) :: run push(2, 1) fi;
       run pass(); run worker(); run breakSeal()
    :: run fetch(); run worker(); run breakSeal()
    :: run page(1); run page(2); run replicate(); run markingWorker(); run markingWorker(); run breakSeal()
    :: started = 0; run unnamed(1); run start(); run replicate(); run breakSeal()
    :: run rename(); run create(); run worker(); run breakSeal()
    fi }
}
