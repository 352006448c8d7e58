/* The purge of an object that no branch uses, against a commit of the same bytes inline
 * (crates/hub/src/twins.rs).
 *
 * If the commit comes first, the purge is refused. If the purge comes first, the commit brings the
 * bytes back. Checked: in neither order does an acknowledged commit lack its file.
 *
 * In the commit's place there may be a new branch at an old commit that has the file, or the upload
 * of the object, where until then those bytes were only inline. Or the branch has both the inline file
 * and the object, and a commit deletes the object. */
bool is_on_branch, is_purged, is_acknowledged;
bool is_object = true, has_begun;
bool is_used;             /* the branch has the object as a large file */
byte commits;             /* the version of the record that such a commit rewrites */
byte added;               /* the version of the record that the commit rewrites */

active proctype commit() {
  if
  :: atomic { !has_begun -> is_object = false; is_on_branch = true };
     atomic { is_object = true; is_purged = false }
  :: atomic { !has_begun -> is_used = true; is_on_branch = true };
     atomic {
       if :: is_purged -> goto done :: else fi;
       is_used = false;
#ifndef BUG_DELETION_UNNOTED
       commits++
#endif
     }
  :: /* A branch that is made after the purge never has the file. */
     atomic {
       !is_purged -> is_on_branch = true;
#ifndef BUG_BRANCH_UNNOTED
       added++
#endif
     }
  :: /* One transaction does it all. */
     atomic { is_on_branch = true; is_purged = false; added++ }
  fi;
  is_acknowledged = true;
done: skip
}

active proctype purge() {
  byte seen, seen_commits;
  bool is_beside_object;
  has_begun = true;
  if
  :: !is_object ->
#ifdef BUG_UNSEARCHED_UNFENCED
     is_purged = true; goto done
#else
     atomic { if :: !is_object -> is_purged = true; goto done :: else fi }
#endif
  :: else
  fi;
search:
  seen_commits = commits;
#ifndef BUG_SEARCH_BEFORE_VERSION
  seen = added;
#endif
  atomic { if :: is_on_branch && !is_used -> goto done :: else -> is_beside_object = is_on_branch fi };
#ifdef BUG_SEARCH_BEFORE_VERSION
  seen = added;
#endif
#ifdef BUG_PURGE_UNFENCED
  is_purged = true;
#else
  atomic {
    if
    :: added == seen && (!is_beside_object || commits == seen_commits) -> is_purged = true
    :: else -> goto search
    fi
  };
#endif
done: skip
}

active proctype invariant() { end: atomic { is_acknowledged && is_purged -> assert(false) } }
