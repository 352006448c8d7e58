/* A read that finds its repository sealed does not wait, if the legacy hub has shown it the head of
 * `main` that has been imported, and that branch can only have advanced
 * (hub-takeover/src/authority/sealed_reads.rs). `switch.pml` has the rest of the switch.
 *
 * Once a seal has been broken, the later ones are quiet: they switch only if they list what had been imported.
 * A read that shows just that does not wait, whatever may have happened to the branch.
 *
 * Only git's forced push or a deletion takes a branch back to an earlier head. Any write may land
 * at any time after it was sent. The switch drops those that land after its listing.
 *
 * The repository's visibility may change at any time, and change back. A read that shows another than the
 * record's waits, and the switch keeps no other.
 *
 * Checked: no read has shown the effect of a write that the switch drops. */
mtype = { Converting, Sealed, Switched };

mtype state = Converting;
byte rev;
byte legacy, imported;    /* bit w: write w is on the branch there; a pass has imported it */
bit marked;               /* git has reached the repository */
bit deletionBegun;
bit quiet;
bit isPrivate, recorded;  /* its visibility there, and in our record */

/* What only the assertion knows. */
byte listed;
bit listedPrivate;
byte listedUnder;         /* the seal under which that was listed */
bit shownOther;           /* a read has since been answered with another head */

proctype commit(byte w) {
  end: state == Converting;
  legacy = legacy | w
}

proctype forcedPush() {
  marked = 1;
  end: state == Converting;
  legacy = 0
}

/* Deletes the branch, and makes it again at its first commit. */
proctype remake() {
  end: state == Converting;
  deletionBegun = 1;
  legacy = 0
}

proctype hideAndShow() { isPrivate = 1; isPrivate = 0 }

proctype read() {
  byte got, under, seal; bit isOther, gotPrivate;
  atomic { got = legacy; gotPrivate = isPrivate; under = listedUnder;
           isOther = (under != 0 && (got != listed || gotPrivate != listedPrivate)) };
  if
  :: state == Converting
  :: atomic { state == Sealed && quiet -> seal = rev };
#ifndef BUG_ANY_HEAD_PASSES
     end5: got == imported && gotPrivate == recorded;
#endif
     end6: rev == seal
  :: state == Sealed ->
#ifndef BUG_ANY_HEAD_PASSES
     end1: got == imported;
#endif
#ifndef BUG_ANY_SETTING_PASSES
     end4: gotPrivate == recorded;
#endif
#ifndef BUG_GIT_OVERLOOKED
     end2: !marked;
#endif
#ifndef BUG_DELETION_OVERLOOKED
     end3: !deletionBegun;
#endif
     skip
  :: state == Switched -> isOther = 0               /* it is answered here */
  fi;
  atomic { shownOther = shownOther || isOther && under == listedUnder }
}

/* Lists the branch and imports it, under a seal or not. */
proctype worker(bit seals) {
  byte seen, head; bit agrees, isQuiet;
  end: atomic { state == Converting -> recorded = isPrivate;
                if :: seals -> state = Sealed; rev++ :: else fi; seen = rev; isQuiet = seals && quiet };
  atomic {
    head = legacy; agrees = (isPrivate == recorded);
    if :: seals && rev == seen -> listed = head; listedPrivate = isPrivate; listedUnder = seen; shownOther = 0
       :: else fi };
#ifndef BUG_ANY_SETTING_SWITCHES
  end1: agrees;
#endif
#ifndef BUG_QUIET_SEAL_IMPORTS
  end2: !isQuiet || head == imported;
#endif
  atomic { if :: rev == seen -> imported = head :: else fi };
  atomic { if :: seals && rev == seen -> state = Switched; rev++ :: else fi }
}

proctype breakSeal() { end: atomic { state == Sealed -> state = Converting; quiet = 1; rev++ } }

active proctype invariant() { end: atomic { state == Switched && shownOther -> assert(false) } }

init {
  atomic {
    run commit(1);
    if :: run commit(2) :: run forcedPush() :: run remake() :: run hideAndShow() fi;
    run read(); run worker(0); run worker(1); run worker(1); run breakSeal() }
}
