/* A disk server that is given a clone of its store's etcd (disk/src/holder/same_store.rs).
 *
 * The label and the marks are as in disk_age.pml. The clone is taken at any moment. The server may crash at any
 * step, and is given either store at each start. The other machines' disks use the original, and answer. It asks them
 * before and after each mark whether their store has the same mark as its own, until they have seen a new one.
 *
 * The original must never seem older than the disk, and the disk must never serve for the clone. */
#define ORIGINAL 0
#define CLONE 1
#define LAST_MARK 6
byte mark[2], fresh = 1;
byte last, pending;
bool is_cloned;

#define IS_CURRENT(store) (mark[store] == last || (pending >> mark[store] & 1))
#define AGREE (is_vouched_for || mark[store] == mark[ORIGINAL])

active proctype server() {
  bit store; bool is_vouched_for; byte next;
start: atomic {
    assert(IS_CURRENT(ORIGINAL));
    is_vouched_for = false; next = 0;
    if :: store = ORIGINAL :: is_cloned -> store = CLONE fi };
again:
#ifndef BUG_NOT_ASKED_BEFORE_A_MARK
  if :: AGREE :: goto start fi;
#endif
  if
  :: atomic { IS_CURRENT(store) && fresh <= LAST_MARK ->
       if :: last != mark[store] -> last = mark[store]; pending = 0 :: else fi;
       pending = pending | 1 << fresh; next = fresh; fresh++ }
  :: goto start
  fi;
  if :: mark[store] = next :: goto start fi;
#ifndef BUG_NOT_ASKED_AFTER_A_MARK
  if :: AGREE :: goto start fi;
#endif
  is_vouched_for = true;
  assert(store == ORIGINAL);
  if :: goto again :: goto start fi
}

active proctype operator() {
  atomic { mark[CLONE] = mark[ORIGINAL]; is_cloned = true }
}
