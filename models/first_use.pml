/* A legacy token is let into a switched repository before it has a record (rights/first_uses.rs).
 *
 *   A gateway asks the hub three questions, which are answered in any order, and signs a URL.
 *   It examines the token afterwards, unless it dies. Workers ask only about tokens that have records.
 *   So once such a URL is a moment old, it needs a record, or the hub is asked again.
 *
 * The token is a member's, or a newcomer's who may take the owner's name and make a repository of the
 * same name. The hub and the operator may each revoke it.
 *
 * Checked: the newcomer gets no URL, and no URL outlives a revocation by more than the stated delays. */
#define NONE 0
#define VALID 1
#define ENDED 2

bit is_newcomers, has_changed_hands;
bit hub_knows = 1;
byte record;
bit has_url, is_old;

#define HAS_RIGHTS (hub_knows && is_newcomers == has_changed_hands)

proctype gateway() {
  bit is_member, is_allowed, is_same;
  byte asked;
  do
  :: atomic { !(asked & 1) -> asked = asked | 1; is_member = HAS_RIGHTS }
  :: atomic { !(asked & 2) -> asked = asked | 2; is_allowed = HAS_RIGHTS }
  :: atomic { !(asked & 4) -> asked = asked | 4;
#if defined(BUG_BY_NAME)
              is_same = HAS_RIGHTS
#elif defined(BUG_INCARNATION_AS_OPERATOR)
              is_same = !has_changed_hands
#else
              is_same = HAS_RIGHTS && !has_changed_hands    /* asked with the user's own token */
#endif
     }
  :: asked == 7 -> break
  od;
  end: atomic { is_member && is_allowed && is_same && record == NONE -> has_url = 1; assert(!is_newcomers) };
  if
  :: skip                                                   /* it dies */
  :: atomic { record == NONE && hub_knows -> record = VALID }
  fi
}

proctype others() {
  end: do
  :: atomic { is_newcomers && !has_changed_hands -> has_changed_hands = 1 }
  :: atomic { hub_knows -> hub_knows = 0 }
  :: atomic { record == VALID -> record = ENDED }           /* the operator, or a worker that has heard */
  :: atomic { has_url && !is_old -> is_old = 1 }
  od
}

/* The URL is used when it is old, and any worker has had its turn. */
proctype download() {
  bit is_served;
  end: atomic { is_old && !(record == VALID && !hub_knows) ->
#ifdef BUG_NO_RECORD_IS_NO_END
    is_served = record != ENDED;
#else
    is_served = record == VALID || record == NONE && HAS_RIGHTS;
#endif
    assert(!is_served || hub_knows && record != ENDED) }
}

init { atomic { if :: is_newcomers = 1 :: skip fi; run gateway(); run others(); run download() } }
