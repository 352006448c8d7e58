/* The purge of an object that no branch uses, against a commit of the same bytes inline
 * (crates/hub/src/twins.rs).
 *
 * If the commit comes first, the purge is refused. If the purge comes first, the commit brings the
 * bytes back. Checked: in neither order does an acknowledged commit lack its file.
 *
 * In the commit's place there may be a new branch at an old commit that has the file, or the upload
 * of the object, where until then those bytes were only inline. Or the branch has both the inline file
 * and the object, and a commit deletes the object. That is one step after the switch, and three before it. */
bool is_on_branch, is_purged, is_acknowledged;
bool is_object = true, has_begun;
bool is_noted;            /* a branch is on its way to the legacy hub; no timer ends that here */
bool is_sent;             /* likewise the commit that deletes the object */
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
  :: /* The legacy hub makes that commit. */
     atomic { !has_begun -> is_used = true; is_on_branch = true };
     atomic {
       is_sent = true;
#ifndef BUG_DELETION_NOTED_LATE
       commits++
#endif
     };
     atomic { if :: is_purged -> goto done :: else -> is_used = false fi };
     /* Its gateway is told, or else its note expires. */
     atomic {
       is_sent = false;
#ifndef BUG_DELETION_ENDS_UNNOTED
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
  :: /* The legacy hub makes such a branch. */
     atomic { is_noted = true; added++ };
     atomic { if :: !is_purged -> is_on_branch = true :: else -> goto done fi };
     atomic { is_noted = false; added++ }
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
#ifndef BUG_BRANCH_UNAWAITED
  !is_noted;
#endif
  atomic { if :: is_on_branch && !is_used -> goto done :: else -> is_beside_object = is_on_branch fi };
#ifndef BUG_DELETION_UNAWAITED
  !is_beside_object || !is_sent;
#endif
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
