/* The purge of an object that no branch uses, against a commit of the same bytes inline
 * (crates/hub/src/twins.rs).
 *
 * If the commit comes first, the purge is refused. If the purge comes first, the commit brings the
 * bytes back. Checked: in neither order does an acknowledged commit lack its file. */
bool is_on_branch, is_purged, is_acknowledged;
byte added;               /* the version of the record that the commit rewrites */

active proctype commit() {
  if
  :: /* After the switch, one transaction does it all. */
     atomic { is_on_branch = true; is_purged = false; added++ }
  :: /* Before it, the legacy hub makes the commit. */
     is_on_branch = true;
#ifndef BUG_LOOK_BEFORE_WRITING
     added++;
#endif
#ifndef BUG_NO_LOOK_FOR_TOMBSTONES
     if :: is_purged -> is_purged = false :: else fi;
#endif
#ifdef BUG_LOOK_BEFORE_WRITING
     added++;
#endif
  fi;
  is_acknowledged = true
}

active proctype purge() {
  byte seen;
search:
#ifndef BUG_SEARCH_BEFORE_VERSION
  seen = added;
#endif
  if :: is_on_branch -> goto done :: else fi;
#ifdef BUG_SEARCH_BEFORE_VERSION
  seen = added;
#endif
#ifdef BUG_PURGE_UNFENCED
  is_purged = true;
#else
  atomic { if :: added == seen -> is_purged = true :: else -> goto search fi };
#endif
done: skip
}

active proctype invariant() { end: atomic { is_acknowledged && is_purged -> assert(false) } }
