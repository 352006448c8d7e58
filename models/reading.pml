/* One reading of a file on the legacy hub, shared by pulls on two gateways and by its import
 * (crates/reading, hub-takeover/src/forward/find_reading.rs). The file has two blocks. Any fetch may bring
 * wrong bytes, and a reading's hash is right only if both of its blocks were. A block may leave
 * memory at any time. The reading's owner may die at any time, and a second node then reads the file
 * anew: its claim may also be taken while the first still lives, so nothing rests on the claim.
 * Each -DBUG_* removes one rule, and must break an assertion. */

#define NONE 0
#define SOUND 1
#define DAMAGED 2

typedef Reading {
  byte read;              /* how many blocks have been hashed */
  bool wrong[2];
  bool gone[2];           /* it has left memory */
  byte verdict;
  bool stored;            /* its import has made the root */
  bool dead
};
Reading reading[2];
byte owner;               /* the claim */
bool root;
bool marked;              /* the file is recorded as having failed its hash */

#define R reading[r]
#define ALL_RIGHT (!R.wrong[0] && !R.wrong[1])

inline fetch(is_wrong) { if :: is_wrong = false :: is_wrong = true fi }

proctype pump(byte r) {
  atomic { owner == r -> fetch(R.wrong[0]); R.read = 1 };
  fetch(R.wrong[1]);
#ifdef BUG_LAST_BLOCK_BEFORE_VERDICT
  R.read = 2;
#endif
#ifndef BUG_VERDICT_BEFORE_MARK
  if :: !ALL_RIGHT -> marked = true :: else fi;
#endif
  atomic { R.read = 2; R.verdict = (ALL_RIGHT -> SOUND : DAMAGED) }
}

proctype fate() {
  do
  :: atomic { reading[0].read > 0 && !reading[0].gone[0] -> reading[0].gone[0] = true }
  :: atomic { reading[1].read > 0 && !reading[1].gone[0] -> reading[1].gone[0] = true }
  :: atomic { reading[0].read > 1 && !reading[0].gone[1] -> reading[0].gone[1] = true }
  :: atomic { !reading[0].dead -> reading[0].dead = true }
  :: atomic { owner == 0 -> owner = 1 }
  od
}

/* The store is given each block with the state of the hash after it. An import that is left behind
 * fetches the rest itself, and goes on from its own last state. */
proctype import(byte r) {
  bool first, second, state;                      /* each is true if wrong */
  atomic { R.read > 0 && !R.gone[0] && !R.dead -> first = R.wrong[0] };
  if
  :: atomic { R.read > 1 && !R.gone[1] -> second = R.wrong[1]; state = first || second }
  :: atomic { R.gone[1] ->
       fetch(second);
#ifdef BUG_IMPORT_TRUSTS_THE_VERDICT
       state = (R.verdict != SOUND)
#else
       state = first || second
#endif
     }
  fi;
  atomic { !state && !R.dead -> assert(!first && !second); root = true; R.stored = true }
}

/* A pull of the whole file. `sent` is whether any byte so far was wrong, and `state` is what the
 * hash that came with them will say. */
proctype whole() {
  byte r = owner, at; bool sent, state, block;
  do
  :: atomic { at < 2 && !R.dead && R.verdict != DAMAGED && R.read > at && !R.gone[at] ->
       sent = sent || R.wrong[at]; state = sent; at++ }
  :: atomic { at < 2 && !R.dead && R.verdict == DAMAGED -> assert(marked); goto failed }
  :: atomic { at < 2 && !R.dead && R.verdict == SOUND && R.stored -> at = 2 }
  :: at < 2 && (R.dead || R.gone[at]) ->
#ifdef BUG_FOLLOWS_THE_NEXT_OWNER
     if :: r == 0 -> r = 1 :: else -> break fi
#else
     break
#endif
  :: at == 2 -> break
  od;
#ifdef BUG_STATE_FORGOTTEN
  state = false;
#endif
  do                                              /* alone, from the root or from the hub */
  :: atomic { at < 2 ->
       if :: root -> block = false :: else -> fetch(block) fi;
#ifdef BUG_ANY_ROOT_VOUCHES
       if :: root -> state = false :: else fi;
#endif
       state = state || block; at++;
       if :: at == 2 && state -> marked = true; goto failed :: else -> sent = sent || block fi }
  :: else -> break
  od;
  assert(!sent);
failed: skip
}

/* A checked range, which is the first block. It gives no wrong byte, even if it fails. */
proctype range() {
  byte r; bool block;
again:
  r = owner;
  if
  :: R.dead -> owner = 1; goto again
#ifdef BUG_RANGE_BEFORE_VERDICT
  :: atomic { !R.dead && R.read > 0 && !R.gone[0] -> assert(!R.wrong[0]) }
#endif
  :: atomic { !R.dead && R.verdict == SOUND && !R.gone[0] -> assert(!R.wrong[0]) }
  :: atomic { !R.dead && R.verdict == SOUND && R.gone[0] && !R.stored ->
       fetch(block);
#ifndef BUG_SECOND_FETCH_TRUSTED
       if :: block != R.wrong[0] -> goto failed :: else fi;
#endif
       assert(!block) }
  :: atomic { !R.dead && R.stored -> assert(root) }
  :: atomic { !R.dead && R.verdict == DAMAGED -> assert(marked) }
  fi;
failed: skip
}

/* An early range, which is the first block. Its start is sent as it passes, and its end waits. */
proctype early_range() {
  byte r = owner; bool sent, block;
  atomic { !R.dead && R.read > 0 && !R.gone[0] -> sent = R.wrong[0] };
  if
#ifdef BUG_EARLY_RANGE_ENDS_BEFORE_VERDICT
  :: skip
#endif
  :: !R.dead && R.verdict == SOUND
  :: atomic { !R.dead && R.verdict == DAMAGED -> assert(marked); goto failed }
  :: atomic { R.dead && (root || reading[1].verdict == SOUND) ->    /* as a checked range */
       block = (root -> false : reading[1].wrong[0]);
#ifndef BUG_EARLY_START_NOT_COMPARED
       if :: block != sent -> goto failed :: else fi
#endif
     }
  fi;
  assert(!sent);
failed: skip
}

/* A range whose start was fetched on the side, and dripped while it waited (forward/drip.rs). */
proctype dripped_range() {
  byte r = owner; bool sent, block;
  fetch(sent);
  if
  :: atomic { !R.dead && R.verdict == DAMAGED -> assert(marked); goto failed }
  :: atomic { root || !R.dead && R.verdict == SOUND -> block = (root -> false : R.wrong[0]) }
  fi;
#ifndef BUG_DRIP_NOT_COMPARED
  if :: block != sent -> goto failed :: else fi;
#endif
  assert(!sent);
failed: skip
}

init {
  atomic {
    run pump(0); run pump(1); run fate(); run import(0); run import(1);
    if :: run whole(); run range() :: run early_range() :: run dripped_range() fi }
}
