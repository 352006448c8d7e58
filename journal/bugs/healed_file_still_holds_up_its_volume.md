# A healed file held up its volume for 22 days

**Found by.** A test of the operator's tools.

**How it showed.** The operator uploaded the damaged file again, as the manual says. The check was clean, but the repair stayed held up.

**Cause.** An object that no disk could send held the volume up even from the trash.

**Fix.** Only a record or an intent makes it do so. A recovery reads trashed objects whole, so it has no use for one that no disk can send. A silent holder, which may have a sound copy, is never told to erase it.

**Test.** `an_object_with_no_sound_copy_shows_until_it_has_gone_to_the_trash`.
