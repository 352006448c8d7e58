# `verify` missed a direct write that repeated an ETag

**Found by.** A reading of the design.

**How it showed.** A key was overwritten here, and its old bytes were then written to the old bucket directly. `verify` released that bucket.

**Cause.** An object's [mark](../what-a-bucket-hides.md) stood only for its key and ETag.

**Fix.** From level six, the mark of an object that the bucket has shown also has the second in which it was made. That is compared only for equality, so no clock takes part.

**Test.** `verify_finds_a_direct_write_of_the_old_bytes`.

**What remains.** The answer to a forwarded write has no such date, so the ETags that gateways wrote still match at any time. So do those of a repository that was frozen before level six.
