/* One owner at a time: a repository from the cut-in to its switch.
 *
 *   A commit goes to the legacy hub with its sender's parent, or else with the head that its gateway
 *   saw. Only if the hub refuses that head is it sent again. The gateway records it, and then reads
 *   who has authority. If the switch has missed it, it is applied anew, or else its outcome is
 *   called unknown. One that a rival could get refused has a note, as has any other write. The switch waits for those.
 *   A worker seals, waits for the notes, reads the records, lists the hub, and switches if they agree.
 *   A purge is made only after the switch. A tombstone that the store has already holds, and until the
 *   switch a commit that carries its file is refused.
 *
 * Faults: a write lands at any later time, also after its gateway has died or given up. The hub's
 * listing comes from a replica that lags without limit. A timer deletes any note and breaks any
 * seal at any time. Any process may stop for ever at any step, which is a crash.
 *
 * A repository is the set of writes that it holds. Commit 1 carries the file that is purged.
 * Each run has two writes and a worker, and one of: a second worker, a read, a purge.
 * Deletions of refs, restores and false denials are in switch.pml, and copying is in import.pml.
 * Each planted bug removes one rule, and must break an assertion. */
mtype = { Legacy, Sealed, Switched, Made, Refused, Overtaken };

mtype state = Legacy;
byte version;            /* of the repository's record */
byte notes, recorded;    /* sets of writes: bit 1 and bit 2 */
byte hub, replica, ours;
byte sent;               /* on its way to the hub */
mtype reply[3];
byte conditional;        /* its sender demands that it be the first */
byte parent[3];          /* the head that a gateway has given a commit, plus one */
bit tombstone;

/* What only the assertions know. */
byte acknowledged, refused, wasRead;
bit fileIsOwed;          /* commit 1 took effect after the last purge */
bit purgeIsOwed;         /* a purge took effect after commit 1, or without it */
bit listingWasStale;

/* The hub has no fence. It judges a write when that arrives. */
proctype land(byte w) {
  end: do :: atomic { sent & w -> sent = sent & ~w;
    if
    :: (conditional & w) && hub -> reply[w] = Refused
    :: parent[w] && parent[w] != hub + 1 -> reply[w] = Overtaken
    :: else -> assert(!(hub & w));                               /* once */
       hub = hub | w; reply[w] = Made;
       if :: w == 1 && state != Switched -> fileIsOwed = 1; purgeIsOwed = 0 :: else fi
    fi } od
}

inline makeHere(w) {
  if
  :: (conditional & w) && ours ->
#ifdef BUG_LATE_COMMIT_REFUSED
     refused = refused | w
#else
     if :: reply[w] == Made /* a 503 */ :: else -> refused = refused | w fi
#endif
  :: else -> assert(!(ours & w));                                /* once */
     ours = ours | w; acknowledged = acknowledged | w;
     if :: w == 1 -> tombstone = 0; fileIsOwed = 1; purgeIsOwed = 0 :: else fi
  fi
}

inline forward(w) {
  sent = sent | w;
  if
  :: reply[w] != 0
  :: notes = notes & ~w;                          /* no answer: the client gets a 503 */
#ifdef BUG_SENT_AGAIN
     sent = sent | w;
#endif
     goto done
  fi
}

proctype commit(byte w) {
again:
  if
  :: atomic { state == Switched -> makeHere(w) }; goto done
  :: atomic { state == Legacy -> notes = notes | (conditional & w) }
  fi;
#ifndef BUG_OLD_PURGE_IGNORED
  atomic { if :: w == 1 && tombstone -> refused = refused | w; goto done :: else fi };
#endif
  atomic { if :: !(conditional & w) -> parent[w] = hub + 1 :: else fi };
  forward(w);
  atomic { if :: reply[w] == Overtaken -> reply[w] = 0; goto again :: else fi };
#ifdef BUG_STATELESS_PROXY
  if :: reply[w] == Made -> acknowledged = acknowledged | w :: else fi;
#else
#if !defined(BUG_ACK_UNRECORDED) && !defined(BUG_RECORD_AFTER_LOOK)
  if :: reply[w] == Made -> recorded = recorded | w :: else fi;
#endif
  if
  :: atomic { (notes & w) && reply[w] == Refused -> notes = notes & ~w; refused = refused | w }
  :: atomic { (notes & w) && reply[w] == Made -> notes = notes & ~w; acknowledged = acknowledged | w }
  :: atomic { state == Legacy && reply[w] == Refused -> refused = refused | w }
  :: atomic { state == Legacy && reply[w] == Made -> acknowledged = acknowledged | w }
#ifdef BUG_RECORD_AFTER_LOOK
     ; recorded = recorded | w
#endif
#ifdef BUG_ACK_WHILE_SEALED
  :: atomic { state == Sealed && reply[w] == Made -> acknowledged = acknowledged | w }
#endif
#ifdef BUG_ALWAYS_APPLIED_ANEW
  :: atomic { state == Switched -> makeHere(w) }
#endif
  :: atomic { state == Switched && (ours & w) -> acknowledged = acknowledged | w }
  :: atomic { state == Switched && !(ours & w) -> makeHere(w) }
  fi;
#endif
done: skip
}

/* A new branch or tag. It cannot be applied anew. */
proctype notedWrite(byte w) {
  if
  :: atomic { state == Switched -> makeHere(w) }; goto done
  :: atomic { state == Legacy -> notes = notes | w }
  fi;
  forward(w);
  if
#ifdef BUG_ACK_WITHOUT_NOTE
  :: atomic { true ->
#else
  :: atomic { (notes & w) || state == Legacy ->
#endif
       notes = notes & ~w;
       if
       :: reply[w] == Made -> recorded = recorded | w; acknowledged = acknowledged | w
       :: else -> refused = refused | w
       fi }
  :: atomic { !(notes & w) && state == Switched ->
       if :: reply[w] == Refused -> makeHere(w) :: else /* a 503 */ fi }
  fi;
done: skip
}

proctype purge() {
#if defined(BUG_PURGE_BEFORE_SWITCH)
  end: atomic { state != Sealed ->
#elif defined(BUG_PURGE_WHILE_SEALED)             /* it begins a switch, and does not wait for it */
  end: atomic { state != Legacy ->
#else
  end: atomic { state == Switched ->
#endif
    tombstone = 1; purgeIsOwed = 1; fileIsOwed = 0 }
}

/* It reads the hub's primary. A stale answer before the switch is the hub's own, and is not checked. */
proctype read() {
  byte owed, got;
  owed = acknowledged;
  if
  :: atomic { state == Switched -> got = ours }
  :: state != Switched -> got = hub;
#ifndef BUG_READ_UNCHECKED
     if :: state == Legacy :: atomic { state == Switched -> got = ours } fi
#endif
  fi;
  atomic { assert((got & owed) == owed); wasRead = wasRead | got }   /* fresh */
}

inline list() {
#ifdef BUG_STATELESS_PROXY                        /* it fails even if the hub is never stale */
  listed = hub
#else
  atomic { if :: listed = hub :: listed = replica fi; isStale = (listed != hub) }
#endif
}

proctype worker() {
  byte seal, known, listed;
  bit isStale;
#ifdef BUG_LIST_BEFORE_SEAL
  list();
#endif
  end: atomic { state == Legacy -> state = Sealed; version++; seal = version };
#ifdef BUG_RECORDS_BEFORE_NOTES
  known = recorded;
#endif
#ifndef BUG_NOTES_IGNORED
  notes == 0;
#endif
#if !defined(BUG_RECORDS_BEFORE_NOTES) && !defined(BUG_LISTING_BELIEVED)
  known = recorded;
#endif
#ifndef BUG_LIST_BEFORE_SEAL
  list();
#endif
  atomic {
    if
#ifdef BUG_SWITCH_ON_STATE
    :: (listed & known) == known && state == Sealed ->
#else
    :: (listed & known) == known && version == seal ->
#endif
       ours = listed; listingWasStale = isStale; state = Switched; version++
    :: else
    fi;
    seal = 0; known = 0; listed = 0; isStale = 0 }
}

proctype faults() {
  end: do
  :: atomic { state == Sealed -> state = Legacy; version++ }
  :: atomic { notes -> notes = 0 }
  :: atomic { replica != hub -> replica = hub }
  od
}

active proctype invariant() {
  end: if
  :: atomic { state == Switched && (acknowledged & ~ours) -> assert(false) }                  /* kept */
  :: atomic { state == Switched && !listingWasStale && (wasRead & ~ours) -> assert(false) }   /* fresh */
  :: atomic { (ours | hub) & refused -> assert(false) }       /* a refusal is true, even after a restore */
  :: atomic { conditional == 3 && acknowledged == 3 -> assert(false) }         /* the parent holds */
  :: atomic { (acknowledged & 1) && fileIsOwed && tombstone -> assert(false) } /* saved */
  :: atomic { purgeIsOwed && !tombstone -> assert(false) }                     /* a purge lasts */
  fi
}

init {
  atomic {
    if :: conditional = 0 :: conditional = 1 :: conditional = 2 :: conditional = 3 fi;
    run land(1); run land(2); run faults(); run worker(); run commit(1);
    if :: run commit(2) :: run notedWrite(2) fi;
    if
    :: run worker()
    :: run read()
    :: run purge(); if :: tombstone = 1; purgeIsOwed = 1 :: skip fi
    fi }
}
