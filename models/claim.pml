/* A commit whose inline files do not all fit in its transaction (crates/catalog/src/commit_priority.rs).
 *
 * It gives the first their roots together with a claim, and the rest on condition of that. A rival, which is
 * another commit, the branch's deletion or a purge, waits for the claim, and may break or overrule it at any moment.
 *
 * Checked: a commit that is refused has made no root; and if it has made one, it fails only after a break. */
byte claim, claims;       /* the claim's version, or 0; and how many there have been */
byte roots;
bool is_sound = true, was_broken;

active proctype commit() {
  byte own;
attempt:
  if :: !is_sound -> goto failed :: else fi;
  own = claim;
  do
  :: roots < 2 ->
     atomic {
       if
#ifdef BUG_CLAIM_UNCONDITIONAL
       :: claim == own ->
#else
       :: claim == own && is_sound ->
#endif
          roots++; claims++; claim = claims; own = claim
       :: else -> goto attempt
       fi
     }
  :: else -> break
  od;
  if :: claim == 0 -> own = 0 :: else fi;
  atomic { if :: claim == own && is_sound -> claim = 0; goto done :: else -> goto attempt fi };
failed:
  /* With a root it answers that it stalled, and does not call itself refused. */
  assert(roots == 0 || was_broken);
done: skip
}

active proctype rival() {
  byte seen;
look:
  seen = claims;
#ifndef BUG_NO_WAIT
  if
  :: claim != 0 -> atomic { if :: claim != 0 -> claim = 0; was_broken = true :: else fi }; goto look
  :: claim != 0 -> goto look
  :: claim != 0 -> atomic { is_sound = false; was_broken = true }; goto over
  :: else
  fi;
#endif
#ifdef BUG_RIVAL_UNFENCED
  is_sound = false
#else
  atomic { if :: claims == seen -> is_sound = false :: else -> goto look fi }
#endif
  ;
over: skip
}
