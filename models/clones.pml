/* Two clones of one embedded store that share a cell (`metadata/src/sqlite/checkpoints.rs`).
 *
 * Each makes commits of its own, and gives them to the witness by a read and then a write, between
 * which the other may do anything. Each deletes whatever it does not know of.
 *
 * Checked: once a clone has finished giving a commit to the witness, the other begins no deletion
 * that succeeds; and a store that has no clone is never stopped. The one exception is a checkpoint
 * that is overwritten in a race: it protects again from its writer's next look. */

byte run_of, progress;   /* the checkpoint: clone 1 or 2, or 0 for their common past */
bool marked;
bool protected[3];

#ifdef BUG_COMPARE_COUNTS_ONLY
#define INCLUDES(run, count) (count <= commits)
#else
#define INCLUDES(run, count) (run == 0 || run == me)
#endif

proctype clone(byte me; bool alone) {
  byte commits, seen_run, seen;
  bool must_refuse;
  do
  :: commits < 3 -> commits++
  :: commits > 0 ->
     atomic {
       seen_run = run_of; seen = progress;
       /* A write that the other has decided on may still replace this checkpoint. */
       if :: seen_run == me -> protected[me] = true :: else fi
     };
     if
     :: INCLUDES(seen_run, seen) ->
        if
        :: commits > seen ->
           atomic {
             if :: seen_run != 3 - me -> protected[3 - me] = protected[3 - me] && marked :: else fi;
             run_of = me; progress = commits
           }
        :: else
        fi
     :: else ->
        assert(!alone);
        atomic {
#ifndef BUG_LEAVE_NO_MARK
          marked = true;
#endif
          protected[me] = true
        }
     fi
  :: atomic {
       must_refuse = protected[3 - me];
#ifdef BUG_DELETE_WITHOUT_COMPARING
       assert(!must_refuse || marked)
#else
       assert(!must_refuse || marked || !INCLUDES(run_of, progress))
#endif
     }
  od
}

init { if :: run clone(1, true) :: atomic { run clone(1, false); run clone(2, false) } fi }
