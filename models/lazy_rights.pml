/* Legacy tokens are tried after a repository's switch, and not before it (rights/sweep.rs, late_trials.rs, rechecks.rs, appeals.rs).
 *
 * A switch reads no token. It marks its repository, where a token then needs the hub's yes. Sweeps try the
 * tokens there and remove the mark. They may overlap, and stall for ever. A token that gains rights is untried
 * under its owner until a round has tried it on all that has switched. The operator may narrow a token, which
 * is then tried for less, while a gateway still goes by its earlier record.
 *
 * A round finds what has switched in its owner's swept list (swept_lists.rs). Sweeps enter their repository there from format
 * level six on, and the first round at that level adds the earlier ones from the catalog.
 *
 * One repository, and one token that is new at first. The hub may limit it there without saying so, and may
 * lower it once after the sweep. A gateway asks again when its last yes is a lifetime old, and so does `verify`.
 * A refusal then is either a limit of the token's, or a single loss after which it is tried again (single_losses.rs).
 *
 * Where the record allows less than is asked for, the hub is asked until `verify` has passed. Its copy may be public, while
 * the owner has hidden ours. A token that gets in so is noted first, and `verify` lets the hub go only once it has named that.
 *
 * Checked: no request gets more than the hub allowed it a lifetime ago. Once `verify` has let the hub go, none is refused
 * for the mark. A duplicate counts as made in Tessera, so the hub is never asked about it. Nobody reads it whom the
 * hub denied its source from the first. No token that has won an appeal loses that right unnamed. */
#define READ 1
#define WRITE 2

byte allowed;                    /* by the hub, in this repository */
byte at_first, lately;           /* the same before it was lowered, and a lifetime ago */
byte left = WRITE;               /* what an examination after that has left the token */
bool has_stranger, has_lost, is_switched, is_marked, hub_is_off, has_copy;
bool is_six, is_entered, is_whole;   /* the format level, and the swept list */
bool is_open_there, has_appealed, is_noted;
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
#define ENTER if :: !is_listed && !has_stranger -> if :: is_whole -> is_entered = true :: else fi \
                 :: is_six -> is_entered = true :: !is_six fi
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
#elif defined(BUG_ENTERED_AFTER_THE_TOKENS_ARE_READ)
  end: is_marked;
  has_entry = is_listed;
  ENTER;
#else
  end: is_marked;
  ENTER;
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

proctype upgrade() {
  is_six = true
}

/* Whether a round must try the token here. */
inline find_due() {
  if
  :: is_whole -> is_missed = is_entered
  :: else ->
#ifdef BUG_LEVEL_READ_AFTER_THE_CATALOG
     is_missed = is_switched; was_six = is_six;
#else
     was_six = is_six; is_missed = is_switched;
#endif
     if
     :: was_six ->
#ifndef BUG_EARLIER_SWITCHES_ARE_LEFT_OUT
        is_entered = is_entered || is_missed;
#endif
        is_whole = true
     :: else
     fi
  fi
}

inline end_round() {
  atomic {
#ifdef BUG_ROUND_OUTLIVES_A_GAIN
    seen = gains;
#endif
    if :: seen == gains ->
          if :: is_missed && allowed < wanted -> named = MIN(named, allowed) :: else fi;
          known = WRITE
       :: else
    fi;
    seen = 0; wanted = 0; is_missed = false; was_six = false }
}

/* The round of another token, which may complete the list. */
proctype stranger() {
  bool is_missed, was_six;
#ifndef BUG_ROUND_OF_AN_UNLISTED_TOKEN
  has_stranger = true;
#endif
  find_due();
  atomic { is_missed = false; was_six = false }
}

/* The round that follows a single loss. */
proctype retrial() {
  byte seen, wanted; bool is_missed, was_six;
  end: atomic { has_lost -> seen = gains; wanted = rights; find_due() };
  end_round()
}

/* An examination lists the token, records its gain, and begins a round. */
proctype gain(byte to) {
  byte seen, wanted; bool is_missed, was_six;
#ifndef BUG_LISTED_AFTER_ITS_ROUND
  is_listed = true;
#endif
#ifdef BUG_CATALOG_READ_FIRST
  find_due();
#endif
  end: atomic { rights < to && !hub_is_off -> known = MIN(known, rights); rights = to; gains++; seen = gains; wanted = to };
#ifndef BUG_CATALOG_READ_FIRST
  find_due();
#endif
  end_round();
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
       assert(!has_appealed || is_noted);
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
          if :: left = allowed
             :: !has_lost && is_whole -> has_lost = true; gains++;
#ifndef BUG_SINGLE_LOSS_KEEPS_ITS_TRIALS
                known = 0
#endif
          fi;
          READ_RECORD;
          if :: has_lost && cached > allowed -> skip :: else -> access = 0 fi
#else
          skip
#endif
       :: else
       fi;
       assert(is_marked || access <= lately);           /* where it is marked, the hub itself decides */
       access = 0 }
  od
}

proctype appeal() {
  byte access;
  end: atomic {
#ifdef BUG_APPEAL_OUTLASTS_THE_HUB
    is_switched && cached < WRITE ->
#else
    is_switched && cached < WRITE && !hub_is_off ->
#endif
    if :: cached == 0 -> access = READ :: access = WRITE fi;
    if
#ifdef BUG_PUBLIC_COPY_VOUCHES
    :: allowed >= access || access == READ && is_open_there ->
#else
    :: allowed >= (is_open_there -> WRITE : access) ->
#endif
#ifndef BUG_APPEAL_IS_NOT_NOTED
       is_noted = true;
#endif
       has_appealed = true;
       assert(access <= lately && !hub_is_off)
    :: else
    fi;
    access = 0 }
}

init {
  atomic {
    select(allowed : 0 .. 2);
    at_first = allowed; lately = allowed;
    run worker(); run sweep(); run gain(WRITE); run verify(); run gateway();
    /* The four stories together have too many states. */
    if :: is_six = true; is_whole = true; run sweep(); run gain(READ); run operator()
       :: is_six = true; is_whole = true; run gain(READ); run operator(); run hub(); run retrial()
       :: is_six = true; is_whole = true; select(is_open_there : 0 .. 1); run sweep(); run hub(); run appeal()
       :: run upgrade(); run stranger(); run sweep(); run hub()
    fi }
}
