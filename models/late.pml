/* A commit that missed the switch and cannot be applied anew (crates/hub-takeover/src/authority/missed_commits.rs).
 *
 * Its gateway wants to refuse it, and two runs of `verify` want to give it a branch. Any of them may
 * stall for ever. The first to write the `late-commit` record decides.
 *
 * Checked: a commit that has been published is neither called refused nor left out by another run. */
mtype = { Undecided, Refused, Imported };

mtype decision = Undecided;
bool was_called_refused, was_published, was_left_out;

inline decide(wish) {
#ifdef BUG_LAST_DECISION_WINS
  decision = wish
#else
  atomic { if :: decision == Undecided -> decision = wish :: else fi }
#endif
}

active proctype gateway() {
#ifndef BUG_REFUSAL_UNRECORDED
  decide(Refused);
  end: decision == Refused;      /* or else it calls the outcome unknown */
#endif
  was_called_refused = true
}

active [2] proctype verify() {
#ifndef BUG_IMPORT_UNRECORDED
  decide(Imported);
#endif
  if :: decision == Refused -> was_left_out = true :: else -> was_published = true fi
}

active proctype invariant() {
  end: atomic { was_published && (was_called_refused || was_left_out) -> assert(false) }
}
