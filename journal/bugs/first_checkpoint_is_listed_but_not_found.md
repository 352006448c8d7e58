# A new store's nodes warned that its progress was out of reach

**How it showed.** On 500 machines, creating a store logged `markers/progress/… is listed, but not found` 213 times. It passed by itself.

**Found by.** The logs of the main job.

**Cause.** By our reading, a 404 is believed only if a listing agrees, and another node wrote the group's first checkpoint between the two.

**Fix.** A marker that is listed is read once more. If it is still not found, that is an error as before. No run on many machines has confirmed that the warnings are gone.

**Test.** `a_marker_that_appears_during_its_reading_is_read_and_one_that_hides_is_not_absent`, in `crates/objects/tests/cells.rs`.
