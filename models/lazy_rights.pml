/* Legacy tokens are tried after a repository's switch, and not before it (rights/sweep.rs, late_trials.rs, rechecks.rs).
 *
 * A switch reads no token. It marks its repository, where a token then needs the hub's yes. Sweeps try the
 * tokens there and remove the mark. They may overlap, and stall for ever. A token that gains rights is untried
 * under its owner until a round has tried it on all that has switched. The operator may narrow a token, which
 * is then tried for less, while a gateway still goes by its earlier record.
 *
 * One repository, and one token that is new at first. The hub may limit it there without saying so, and may
 * lower it once after the sweep. A gateway asks again when its last yes is a lifetime old, and so does `verify`.
 *
 * Checked: no request gets more than the hub allowed it a lifetime ago. Once `verify` has let the hub go, none is refused
 * for the mark. A duplicate counts as made in Tessera, so the hub is never asked about it. Nobody reads it whom the
 * hub denied its source from the first. */
#define READ 1
#define WRITE 2

byte allowed;                    /* by the hub, in this repository */
byte at_first, lately;           /* the same before it was lowered, and a lifetime ago */
byte left = WRITE;               /* what an examination after that has left the token */
bool is_switched, is_marked, hub_is_off, has_copy;
bool is_listed;                  /* under its owner */
/* The token's record. `known` is the most that it has where it is untried under the owner, and `named` in this
 * repository. An examination that finds a limit has the same effect here as `named`. */
byte rights, known = WRITE, named = WRITE, gains;
byte cached, cached_in_copy;     /* what a gateway's copy of that record allows, here and in the duplicate */

#define MIN(a, b) ((a) < (b) -> (a) : (b))
#define GIVEN MIN(MIN(rights, left), MIN(known, named))
#ifdef BUG_COPY_FORGETS_ITS_SOURCE
#define GIVEN_IN_COPY MIN(rights, known)
#else
#define GIVEN_IN_COPY (named < READ -> 0 : MIN(rights, known))
#endif
#define IS_OLD (lately < at_first)  /* before that, the gateway may go by the trials alone */
#define READ_RECORD atomic { cached = GIVEN; cached_in_copy = GIVEN_IN_COPY }

proctype worker() {
#ifdef BUG_MARKED_AFTER_THE_SWITCH
  is_switched = true; is_marked = true
#else
  atomic { is_switched = true; is_marked = true }
#endif
}

proctype sweep() {
  byte wanted, shown; bool has_entry;
#ifdef BUG_TOKENS_READ_BEFORE_THE_SWITCH
  has_entry = is_listed;
  end: is_marked;
#else
  end: is_marked;
  has_entry = is_listed;
#endif
  if
  :: !has_entry
  :: atomic { has_entry && allowed == WRITE }          /* no record allows more, so none is read */
#ifdef BUG_HINT_IS_BELIEVED
  :: has_entry
#endif
  :: has_entry ->
     wanted = rights;
     if :: shown = MIN(wanted, allowed)
        :: shown = 0                                   /* it cannot be decrypted, or the hub has lost the repository */
     fi;
#ifndef BUG_NOTHING_IS_WITHHELD
     if :: shown < wanted -> named = shown :: else fi;
#endif
#ifndef BUG_NO_WAIT_FOR_GATEWAYS
     READ_RECORD                                       /* it waits out REVOCATION_DELAY */
#endif
  fi;
  is_marked = false
}

/* An examination lists the token, records its gain, and begins a round. */
proctype gain(byte to) {
  byte seen, wanted; bool is_missed;
#ifndef BUG_LISTED_AFTER_ITS_ROUND
  is_listed = true;
#endif
#ifdef BUG_CATALOG_READ_FIRST
  is_missed = is_switched;
#endif
  end: atomic { rights < to && !hub_is_off -> known = MIN(known, rights); rights = to; gains++; seen = gains; wanted = to };
#ifndef BUG_CATALOG_READ_FIRST
  is_missed = is_switched;
#endif
  atomic {
#ifdef BUG_ROUND_OUTLIVES_A_GAIN
    seen = gains;
#endif
    if :: seen == gains ->
          if :: is_missed && allowed < wanted -> named = MIN(named, allowed) :: else fi;
          known = WRITE
       :: else
    fi };
  is_listed = true
}

proctype operator() {
  end: atomic { rights == WRITE -> rights = READ }
}

proctype hub() {
  end: atomic { is_switched && !is_marked && !hub_is_off && allowed > 0 -> allowed-- };
  lately = allowed
}

proctype verify() {
  end: atomic {
#ifdef BUG_VERIFY_IGNORES_THE_MARK
    is_switched
#else
    is_switched && !is_marked
#endif
    -> if :: allowed < at_first -> left = allowed; READ_RECORD :: else fi;
       hub_is_off = true }
}

proctype gateway() {
  byte access;
  end: do
  :: READ_RECORD
#ifdef BUG_COPIED_BEFORE_THE_SWEEP
  :: atomic { is_switched -> has_copy = true }
#else
  :: atomic { is_switched && !is_marked -> has_copy = true }
#endif
  :: atomic { has_copy && cached_in_copy > 0 -> assert(at_first >= READ) }
  :: atomic { is_switched && cached > 0 ->
       if :: access = READ :: access = cached fi;
       assert(!(hub_is_off && is_marked));
       if
       :: IS_OLD && !hub_is_off && !is_marked && access > allowed ->
#ifndef BUG_REFUSAL_IS_DROPPED
          left = allowed; READ_RECORD; access = 0
#else
          skip
#endif
       :: else
       fi;
       assert(is_marked || access <= lately);           /* where it is marked, the hub itself decides */
       access = 0 }
  od
}

init {
  atomic {
    select(allowed : 0 .. 2);
    at_first = allowed; lately = allowed;
    run worker(); run sweep(); run sweep(); run gain(READ); run gain(WRITE); run operator(); run hub(); run verify(); run gateway() }
}
