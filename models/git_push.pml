/* Git's pushes to a repository that Tessera has authority over (crates/catalog/src/git/refs.rs, crates/hub/src/git.rs).
 *
 * Two clients each push a commit with a new file onto the first commit. One may repeat its push, and then finds
 * its commit stored. The API commits meanwhile, and a purge or a prune wants the first client's file unless the
 * branch has it. A push may be broken off after any step. A branch is the set of commits that it holds.
 *
 * Checked: no acknowledged commit leaves the branch (fresh), the branch names only what is stored and has a root
 * (saved), and no push gives a purged inline file its root again. */
#define API 4

byte branch, version;
byte stored;              /* bit c: the objects and the record of commit c */
byte rooted, purged;      /* bit c: of the file of commit c */
byte purges, added;       /* the versions of the two fences */
byte acknowledged;
bit is_inline;

proctype push(byte c; byte tries) {
  byte seen, seen_purges;
  bit is_new;
again:
  if :: tries > 0 -> tries-- :: goto done fi;
  if :: !is_inline -> atomic { rooted = rooted | c; purged = purged & ~c } :: skip fi;   /* git-lfs may upload */
  atomic { if :: branch == 0 -> seen = version :: else -> goto done fi };
  is_new = !(stored & c);
  if
  :: is_new && is_inline ->
     if :: purged & c -> goto again :: else fi;
     atomic {
#ifdef BUG_PUSH_BRINGS_BACK
       assert(!(purged & c));
#endif
       if :: !(purged & c) -> rooted = rooted | c :: else fi }
  :: is_new && !is_inline -> if :: !(rooted & c) -> goto again :: else fi
  :: else
  fi;
#ifndef BUG_REFS_BEFORE_COMMITS
  stored = stored | c;
#endif
  if :: goto again :: skip fi;
move:
#ifdef BUG_PURGES_READ_LAST
  if :: !(rooted & c) -> goto again :: else fi;
  seen_purges = purges;
#else
  seen_purges = purges;
#ifdef BUG_STORED_COMMIT_TRUSTED
  if :: is_new && !(rooted & c) -> goto again :: else fi;
#else
  if :: !(rooted & c) -> goto again :: else fi;
#endif
#endif
  atomic {
#ifndef BUG_REF_UNCONDITIONAL
    if :: version != seen -> goto again :: else fi;
#endif
#ifndef BUG_PURGES_IGNORED
    if :: purges != seen_purges -> goto move :: else fi;
#endif
    branch = c; version++;
#ifndef BUG_PUSH_UNNOTED
    added++;
#endif
  };
  atomic { stored = stored | c; acknowledged = acknowledged | c };
done: skip
}

proctype commit() {
  atomic { stored = stored | API; rooted = rooted | API; branch = branch | API; version++; acknowledged = acknowledged | API }
}

proctype purge() {
  byte seen;
search:
  seen = added;
  if :: branch & 1 -> goto done :: else fi;
  atomic { if :: added == seen -> rooted = rooted & ~1; purged = purged | 1; purges++ :: else -> goto search fi };
done: skip
}

active proctype invariant() {
  end: atomic { (acknowledged & ~branch) || (branch & ~stored) || (branch & ~rooted) -> assert(false) }
}

init {
  atomic { if :: is_inline = 1 :: skip fi; run push(1, 2); run push(2, 1); run commit(); run purge() }
}
