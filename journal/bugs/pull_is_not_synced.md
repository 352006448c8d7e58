# After a power cut, a pulled file could have its name and wrong bytes

**Found by.** Reading the manual's warnings against the promises.

**Cause.** On a local disk, a pull renamed its file without waiting for the disk.

**Fix.** Every file is synced before it is named, off the threads that fetch, and outside the lock that orders the names.

**Test.** `a_file_that_cannot_be_synced_gets_no_name` in `crates/client/src/pull/destination.rs`. No real power cut was tried.

**Cost.** A pull ends only when the disk has its bytes, so it is no faster than that disk. Each file takes one sync.
