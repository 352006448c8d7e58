# One volume that could not be listed hid the whole trash

**Found by.** A test of own disks under faults, as a lead.

**How it showed.** With only one holder of some volume up, `tessera check` recovered no pack from the trash.

**Cause.** It looked for a pack's other objects by listing every volume, and took a failure for none.

**Fix.** If that listing fails, it goes by the trash's entries.

**Test.** `a_pack_is_recovered_from_the_trash_although_some_volume_cannot_be_listed`.
