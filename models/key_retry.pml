/* Two tries of one commit to a bucket's key, either of which may be paused (crates/hub/src/key_repeats.rs).
 *
 * S3 puts and deletes the key. An absent key has no version, so only the record of its deletion
 * shows that a try has made it meanwhile.
 *
 * Checked: no try undoes a write that came after the other. */
#define MINE 9
byte value, version, clock, deleted;
bool made, shown;

active proctype s3() {
  byte turn;
  for (turn : 1 .. 3) {
    if
    :: atomic { clock++; value = turn; version = clock }
    :: atomic { clock++; deleted = (shown -> clock : deleted); value = 0; version = 0; shown = false }
    fi
  }
}

active [2] proctype committer() {
  byte seen_version, seen_deleted;
  bool was_made;
  seen_version = version;
  seen_deleted = deleted;
  was_made = made;
  !was_made || value == MINE;
  atomic {
#if defined(BUG_COMPARISON_IS_NO_CONDITION)
    true ->
#elif defined(BUG_DELETION_IS_NO_CONDITION)
    version == seen_version ->
#else
    version == seen_version && (version || deleted == seen_deleted) ->
#endif
    assert(!made || value == MINE);
    clock++; value = MINE; version = clock; made = true; shown = true
  }
}
