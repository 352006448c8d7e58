/* Founding a group (crates/etcd-guard/src/founding.rs). Every disk starts with the mark that says
 * that the group is new. Member 0 may later return with an image of its disk from that time. */
bool marked[3] = true;    /* it is stopped, has the mark, and has no log */
bool running[3];
bool has_write[3];
bool acknowledged;

inline found(me) {
#ifdef BUG_ONE_OTHER_MARK_IS_ENOUGH
  marked[(me + 1) % 3] || marked[(me + 2) % 3];
#elif !defined(BUG_MARK_IS_TRUSTED)
  marked[(me + 1) % 3];
  marked[(me + 2) % 3];
#endif
  atomic { marked[me] = false; running[me] = true }
}

active [3] proctype guard() {
  end: found(_pid);
  _pid == 0;
  atomic { running[0] = false; has_write[0] = false; marked[0] = true };
  found(0)
}

/* Any two running members acknowledge a write, and any two elect a leader. */
active [3] proctype pair() {
  byte one = _pid % 3, other = (_pid + 1) % 3;
  end: do
  :: atomic { running[one] && running[other] ->
       assert(!acknowledged || has_write[one] || has_write[other]);
       has_write[one] = true; has_write[other] = true; acknowledged = true }
  od
}
