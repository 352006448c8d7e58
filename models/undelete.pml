/* The undelete of a repository, against two collectors with any grace, and a user who wants its name
 * (hub/src/undelete.rs, catalog/src/undelete.rs, store/src/remains.rs). It has one file, in one pack.
 * A purged file comes back by the same pin and check. gc.pml has the pack's side in full.
 * Each -DBUG_* removes one rule, and must break the invariant. */

bool mark = true, oldRoot = true, remains, oldRefs = true;   /* the deleted incarnation */
bool pin, newRoot, newRefs, named;                           /* the one that takes its place */
bool reused;                                                 /* the name has been given to another */
bool present = true;
byte noted;                                                  /* bit c: collector c may sweep the pack */

proctype undelete() {
  bool found;
  mark;
#ifdef BUG_REMAINS_BEFORE_ROOTS
  found = remains; found = found || oldRoot;
#else
  found = oldRoot; found = found || remains;
#endif
  if
  :: found ->
#ifndef BUG_UNDELETE_UNPINNED
     pin = true;
#endif
#ifndef BUG_UNDELETE_UNCHECKED
     atomic { present -> noted = 0 };
#endif
     atomic { newRoot = true; pin = false }
  :: else
  fi;
  newRefs = oldRefs;
  atomic {
#if defined(BUG_NAMED_THOUGH_CLEARED)
    !reused ->
#elif defined(BUG_NAMED_THOUGH_REUSED)
    mark ->
#else
    mark && !reused ->
#endif
    named = true; mark = false }
}

proctype collector(byte c) {
  bool marked;
  do
  :: if
     :: atomic { mark -> remains = remains || oldRoot; oldRoot = false }   /* during the grace */
     :: skip;                                                              /* after it */
#ifndef BUG_CLEARED_BEFORE_UNMARKED
        mark = false;
#endif
        oldRoot = false; remains = false; oldRefs = false; mark = false
#ifdef BUG_REMAINS_EXPIRE_ALONE
     :: remains = false
#endif
     fi;
     noted = noted | c;
     marked = pin; marked = marked || oldRoot || newRoot;
     atomic { present = present && (marked || !(noted & c)); marked = false; noted = noted & ~c }
  od
}

active proctype creator() { atomic { !named -> reused = true } }

active proctype invariant() { atomic { named && (reused || !newRefs || !newRoot || !present) -> assert(false) } }

init { atomic { run undelete(); run collector(1); run collector(2) } }
