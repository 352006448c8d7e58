/* A prune against uploads, skipped uploads, commits, new tags and the removal of its rule (hub/src/prune.rs, catalog/src/outdated.rs, pruned.rs).
 * A set of files is a mask, and each file has a size of its own. At first old commits name files 1 and 2,
 * the head holds file 4, and file 8 is an object that no commit names. The prune takes one file at a time.
 * It is asked for old commits' files, or for objects that no commit names. To ask for both adds no case.
 * Each -DBUG_* removes one rule, and must break an assertion. */

byte stored = 15, named = 7, head = 4, tagged;
byte rewritten;           /* the sizes whose fences have changed since the prune read them */
byte unpurged;            /* bit u: nothing has been purged since user u saw its root */
byte waiting;             /* the files that were uploaded again, and that no commit has named since */
byte uploaded;            /* the records of those uploads */
bool rule = true;

inline choose(file) { if :: file = 1 :: file = 2 :: file = 4 :: file = 8 fi }

proctype user(byte u) {
  byte file;
  if
  :: atomic { choose(file); file = file & stored; unpurged = unpurged | u };   /* a commit sees its root */
     atomic {
       if
#ifdef BUG_COMMIT_IGNORES_PURGES
       :: file ->
#else
       :: file && (unpurged & u) ->
#endif
          assert(stored & file);
          if :: head = file :: head = head | file :: skip /* its branch is deleted at once */ fi;
          named = named | file; waiting = waiting & ~file;
#ifndef BUG_COMMIT_KEEPS_FENCE
          rewritten = rewritten | file
#endif
       :: else
       fi }
  :: atomic { choose(file); file = file & named & stored; unpurged = unpurged | u };   /* a tag looks at its commit */
     atomic {
       if
#ifdef BUG_TAG_IGNORES_PRUNES
       :: file ->
#else
       :: file && (unpurged & u) ->
#endif
          assert(stored & file);
          tagged = tagged | file;
#ifndef BUG_TAG_KEEPS_FENCE
          rewritten = 15
#endif
       :: else
       fi }
  :: atomic { choose(file); file = file & stored };                           /* "already exists" sees a root */
     atomic {
       if
#ifdef BUG_SKIP_IGNORES_ROOT
       :: file ->
#else
       :: stored & file ->
#endif
          assert(stored & file);
          waiting = waiting | file;
#ifndef BUG_SKIP_UNNOTED
          uploaded = uploaded | file; rewritten = rewritten | file
#endif
       :: else
       fi }
  :: atomic {                                                                 /* an upload */
       choose(file); stored = stored | file; waiting = waiting | file; uploaded = uploaded | file;
#ifndef BUG_UPLOAD_KEEPS_FENCE
       rewritten = rewritten | file
#endif
     }
  :: atomic {
       rule = false;
#ifndef BUG_RULE_KEEPS_FENCE
       rewritten = 15
#endif
     }
  fi
}

proctype prune() {
  byte going, file, seen;
  bool of_history, of_uploads;
  atomic { if :: of_history = true :: of_uploads = true fi; seen = named };
#ifdef BUG_TAKES_EVERY_ROOT
  going = stored;
#else
  going = (of_history -> seen : 0) | (of_uploads -> stored & ~seen : 0);
#endif
  going = going & ~(head | tagged);
search:
  rewritten = 0;
  if :: !rule -> going = 0 :: else fi;
#ifndef BUG_SEARCH_BEFORE_FENCES
  going = going & ~head;                          /* the refs are no snapshot */
  going = going & ~tagged;
  going = going & ~uploaded;                      /* no commit that came after its first look ends a wait */
#ifndef BUG_SEARCHES_ONLY_REFS
  going = going & ~(named & ~seen);               /* the commits that are new since the first look */
#endif
#endif
  do
  :: !going -> break
  :: atomic {
       going -> file = going & -going;
#ifndef BUG_PURGE_UNFENCED
       if :: rewritten & file -> goto search :: else fi;
#endif
       assert(rule && (named & file -> of_history : of_uploads) && !((head | tagged | waiting) & file));
       stored = stored & ~file; going = going & ~file; unpurged = 0 }
  od
}

init { atomic { run prune(); run user(1); run user(2); run user(4) } }
