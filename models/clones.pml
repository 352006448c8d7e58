/* Two clones of one embedded store that share a cell (`metadata/src/sqlite/clones.rs`).
 *
 * The disk may be cloned at any moment, also while the original runs. Each copy then makes commits
 * of its own. Before it acknowledges an upload or deletes an object, it posts a notice of its latest
 * commit, and then reads the notices. It may sleep for any time between any two steps.
 *
 * Checked: if one copy deletes because of a commit of its own, the other has not acknowledged, and
 * never will, an upload that the first lacks. And a store that has no clone is never stopped. */
#define MOST 3

byte common = MOST;     /* the commits up to this number are in both copies */
bool is_cloned;
byte posted[2];         /* bit n: that copy's notice of commit n stands */
byte acknowledged[2];   /* the latest commit that each has acknowledged */
byte deleted[2];        /* the latest commit for which each has deleted */
byte commits[2];

#define HARMS(one) (deleted[one] > common && acknowledged[1 - (one)] > common)
#ifdef BUG_COMPARE_COUNTS_ONLY
#define IS_FOREIGN (posted[1 - me] >> (commits[me] + 1) != 0)
#else
#define IS_FOREIGN (posted[1 - me] >> (common + 1) != 0)
#endif

inline look() {
  atomic { if :: IS_FOREIGN -> assert(is_cloned); goto stopped :: else fi }
}

inline post() { posted[me] = posted[me] | 1 << ours }

inline exclude() {
#ifdef BUG_LOOK_BEFORE_POSTING
  look(); post()
#else
  post(); look()
#endif
}

proctype copy(byte me) {
  byte ours;
  do
  :: atomic { commits[me] < MOST -> commits[me]++; ours = commits[me] };
     if
     :: skip;
#ifdef BUG_UPLOAD_POSTS_NOTHING
        look();
#else
        exclude();
#endif
        acknowledged[me] = ours
     :: skip;
#ifdef BUG_DELETION_POSTS_NOTHING
        look();
#else
        exclude();
#endif
        deleted[me] = ours
     fi;
     assert(!HARMS(0) && !HARMS(1));
     /* It removes the notices that it includes and that are earlier than its own. */
     atomic {
#ifdef BUG_REMOVE_OWN_NOTICE
       posted[me] = 0;
#endif
       posted[me] = posted[me] >> ours << ours;
       if :: ours > common -> posted[1 - me] = posted[1 - me] >> (common + 1) << (common + 1) :: else fi
     }
  od;
stopped: skip
}

init {
  run copy(0);
  atomic { common = commits[0]; commits[1] = common; is_cloned = true; run copy(1) }
}
