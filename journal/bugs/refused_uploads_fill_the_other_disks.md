# Refused uploads filled the other disks

**Found by.** A test of own disks in plain use, with real processes.

**How it showed.** One machine of three was full, and a client kept trying one upload. Each try left its pack on the other two, until they were full too, and a new machine no longer helped.

**Cause.** A write went to all three holders at once, and the full disk was chosen again a second after its refusal.

**Fix.** A holder that has refused a write within the last minute, or has less room than the largest object, is written to first and alone. The others get the object only once it has been taken. Taking the copies back instead would need the key that deletes, which gateways lack.

**Test.** `writes_that_a_full_disk_goes_on_refusing_leave_nothing_on_the_others`.

**Cost.** A write to disks that are nearly full takes up to three times as long. Writes that were under way at the first refusal still leave strays.
