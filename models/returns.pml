/* The return of a purged file that a forwarded commit carries inline (crates/migration/src/returns.rs).
 *
 * The gateway notes the file, sends the commit, and brings the file back once the legacy hub has made
 * it. It may stall for ever at any step, or never learn the outcome, and the hub may refuse a commit
 * that it has made. A reader or a purge that meets the note looks for the commit by its mark, as the
 * switch does. A namesake, a commit of the same title that only inherits the file, may land at any time.
 *
 * Checked: the file is back only if its commit has landed; a purge that began after that holds; and
 * unless a purge has been sent, nobody sees the commit without the file. */
bool is_purged = true;
bool is_noted, has_landed, namesake_has_landed, purge_was_sent, purge_must_hold;

#define BRING_BACK is_purged = false; is_noted = false
#ifdef BUG_KNOWN_BY_TITLE
#define IS_IN_THE_LOG (has_landed || namesake_has_landed)
#else
#define IS_IN_THE_LOG has_landed
#endif

inline settle() {
  if
  :: is_noted ->
     is_found = IS_IN_THE_LOG;
     atomic { if :: is_found && is_noted -> BRING_BACK :: else fi }
  :: else
  fi
}

active proctype gateway() {
  bool is_found;
  is_noted = true;
#ifdef BUG_RETURN_BEFORE_SENDING
  is_purged = false;
#endif
  if
  :: has_landed = true;
#ifdef BUG_RETURN_WITHOUT_NOTE
     atomic { BRING_BACK }
#else
     atomic { if :: is_noted -> BRING_BACK :: else fi }
#endif
  :: if :: has_landed = true :: skip fi;      /* refused, truly or not */
#ifndef BUG_REFUSAL_BELIEVED
     is_found = IS_IN_THE_LOG;
#endif
     if :: is_found -> settle() :: else -> is_noted = false fi
  :: skip                                     /* lost */
  fi
}

active proctype namesake() {
  namesake_has_landed = true
}

active proctype reader() {
  bool is_found, sees_commit;
  sees_commit = has_landed;
#ifndef BUG_READER_BELIEVES_TOMBSTONE
  settle();
#endif
  assert(!sees_commit || !is_purged || purge_was_sent)
}

active proctype purge() {
  bool is_found, is_later;
  atomic { purge_was_sent = true; is_later = has_landed };
  if :: settle() :: skip fi;                  /* a stale log may hide the commit */
#ifndef BUG_PURGE_LEAVES_NOTE
  is_noted = false;
#endif
  atomic { is_purged = true; purge_must_hold = is_later }
}

active proctype invariant() {
  end: atomic { !is_purged && (!has_landed || purge_must_hold) -> assert(false) }
}
