/* Disks that return to a restored store whose record of their volume is out of date.
 *
 * One copy stands for all three. The volume moves from disk 0 to disk 1, and perhaps back, unless a move is abandoned.
 * A backup is made at any moment, and is restored while both disks are away, so that the restore learns nothing from them
 * (disk_restore.pml has the disks that it finds). Each disk follows the record whenever it likes, and keeps
 * the last one that named it. In place of the restore, a gateway or a clone may put orders to erase into the record.
 *
 * Three things must hold.
 * 1. The object stays on some disk.
 * 2. No disk that lacks it takes itself for a complete holder, and so would deny it.
 * 3. Once a disk that has it has followed the restored record, the record names that disk.
 * Each -DBUG_* must break one of them. */

/* What a record says of one disk: since which generation it holds, and the stay that it must erase. */
typedef Line { byte since, order; bool isComplete };
Line record[2], backup[2], kept[2];
byte generation = 1, keptGeneration[2];
bool has[2], isRestored;
/* The stay whose erasure the worker has repeated to each disk. Its call may arrive at any later time. */
byte told[2];

inline assign(to, from) { to.since = from.since; to.order = from.order; to.isComplete = from.isComplete }

inline keep(d) { assign(kept[d], record[d]); keptGeneration[d] = generation }

#ifdef BUG_ERASED_ON_THE_RECORDS_WORD
#define IS_REPEATED(d) true
#else
#define IS_REPEATED(d) (record[d].order == told[d] || record[d].order == kept[d].order)
#endif

inline follow(d) {
  if
#if defined(BUG_ONLY_LAST_ERASURE_COUNTS)
  :: record[d].since != 0 && kept[d].order >= record[d].since -> isMisjudged = true
#elif !defined(BUG_ENDED_STAY_BELIEVED)
  /* The disk has seen a record from after this stay began, which did not have it. */
  :: record[d].since != 0 && record[d].since <= keptGeneration[d] && kept[d].since != record[d].since ->
     isMisjudged = true
#endif
#ifndef BUG_STALE_ORDER_OBEYED
  :: record[d].order != 0 && record[d].order < kept[d].since -> isMisjudged = true
#endif
#ifndef BUG_UNNAMED_COPY_UNTOLD
  :: record[d].since == 0 && record[d].order == 0 && has[d] -> isMisjudged = true
#endif
  :: else
  fi;
  if
  :: isMisjudged -> generation++; record[d].since = generation; record[d].order = 0; record[d].isComplete = false
  :: else
  fi;
  isMisjudged = false;
  if
#ifndef BUG_ERASED_ON_THE_RECORDS_WORD
  :: record[d].order != 0 && !IS_REPEATED(d) -> keep(d); kept[d].order = 0
#endif
#ifdef BUG_ERASURE_FORGOTTEN
  :: record[d].order != 0 && IS_REPEATED(d) -> has[d] = false; kept[d].since = 0; kept[d].isComplete = false; keptGeneration[d] = 0
#else
  :: record[d].order != 0 && IS_REPEATED(d) -> has[d] = false; keep(d)
#endif
  :: record[d].since != 0 -> keep(d)
  :: record[d].since == 0 && record[d].order == 0 && kept[d].since != 0 -> keep(d)
  :: else
  fi;
  assert(has[0] || has[1]);
  assert(has[d] || !kept[d].isComplete);
  assert(!has[d] || record[d].since != 0 || record[d].order != 0)
}

/* A disk gets a copy only after it has followed the record that makes it a spare. */
inline move(from, to) {
  atomic { !isRestored -> generation++; record[to].since = generation; record[to].order = 0 };
  if
  :: atomic { !isRestored -> follow(to); has[to] = true }
  :: atomic { !isRestored -> generation++; record[to].since = 0; goto abandoned }
  fi;
  atomic {
    !isRestored -> generation++; record[to].isComplete = true;
    record[from].order = record[from].since; record[from].since = 0; record[from].isComplete = false };
  if :: atomic { !isRestored -> told[from] = record[from].order } :: skip fi;
  /* An order leaves the record when it has been obeyed, or its disk is silent. */
  atomic { !isRestored -> record[from].order = 0 }
}

inline forge(d) { record[d].order = record[d].since; record[d].since = 0; record[d].isComplete = false }

proctype store() { bool isMisjudged; move(0, 1); move(1, 0); abandoned: skip }

proctype disk(byte d) {
  bool isMisjudged;
end: do :: atomic { generation < 20 -> follow(d) } od
}

init {
  atomic {
    record[0].since = 1; record[0].isComplete = true; has[0] = true; keep(0);
    run store(); run disk(0); run disk(1) };
  atomic { assign(backup[0], record[0]); assign(backup[1], record[1]) };
  /* Generations of the new epoch are higher than all before. */
  if
  :: atomic { assign(record[0], backup[0]); assign(record[1], backup[1]); generation = 15; isRestored = true }
  :: atomic { forge(0); forge(1); generation = 15; isRestored = true }
  fi
}
