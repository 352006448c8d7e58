/* The format level (crates/metadata/src/format.rs, etcd/label.rs).
 *
 * An old node sends requests to two groups, and may be paused, or its request delayed, at any point.
 * New nodes raise the groups one by one at any moment, since heartbeats may mislead them, and may
 * crash between the two. A writer uses a new format once it has read that the level has risen.
 *
 * Checked: no request of the old node runs once a new format has been written. */
#define GROUPS 2

bool is_raised[GROUPS], has_new_format;

active [GROUPS] proctype old_request() {
  byte group = _pid;
  /* The node joins. */
  !is_raised[0];
  !is_raised[1];
  atomic {
#ifndef BUG_LEVEL_IS_CHECKED_ONLY_AT_START
    !is_raised[group] ->
#endif
    assert(!has_new_format)
  }
}

active [2] proctype raiser() {
  is_raised[0] = true;
  if :: is_raised[1] = true :: skip fi
}

active proctype writer() {
  is_raised[0];
#ifndef BUG_FIRST_GROUP_SPEAKS_FOR_ALL
  is_raised[1];
#endif
  has_new_format = true
}
