/* A cleanup that lists an object and then purges it, against a trainer on one branch (catalog/src/listed_refs.rs).
 * Commit h has height h, and each either adds the object or replaces it. The trainer may end by deleting the branch.
 * Checked: the object is not purged once a commit has added it after the listing read the refs.
 * Each -DBUG_* removes one rule, and must break an assertion. */

byte head = 1, deleted_head;   /* 0 stands for none */
byte adding;                   /* bit h: commit h adds the object */
byte fence;
bool has_listed, is_added_since, is_purged;

active proctype trainer() {
  do
  :: atomic { head < 4 && !is_purged -> head++; adding = adding | (1 << head); fence++; is_added_since = has_listed }
  :: atomic { head < 4 -> head++ }
  :: atomic { deleted_head = head; head = 0 }; break
  :: break
  od
}

#define LATER(a, b) (a > b -> a : b)

active proctype cleanup() {
  byte named, unnamed, known, now, seen;
#ifdef BUG_LISTING_READS_REFS_FIRST
  atomic { named = head; has_listed = true };
  unnamed = deleted_head;
#else
  unnamed = deleted_head;
  atomic { named = head; has_listed = true };
#endif
  known = LATER(named, unnamed);
search:
  seen = fence;
#ifdef BUG_SEARCH_READS_REFS_LAST
  unnamed = deleted_head;
  named = head;
#else
  named = head;
  unnamed = deleted_head;
#endif
#ifdef BUG_DELETED_HEADS_IGNORED
  unnamed = 0;
#endif
  now = LATER(named, unnamed);
  if
#ifdef BUG_ONLY_HEADS_SEARCHED
  :: now > known && (adding & (1 << now)) -> goto done
#else
  :: now > known && ((adding & ((2 << now) - 1)) >> (known + 1)) -> goto done
#endif
  :: else -> known = LATER(known, now)
  fi;
  atomic {
#ifndef BUG_PURGE_UNFENCED
    if :: fence != seen -> goto search :: else fi;
#endif
    assert(!is_added_since);
    is_purged = true
  };
done: skip
}
