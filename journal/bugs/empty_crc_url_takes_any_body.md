# A URL that was presigned for an empty body by its CRC32 took any body

**Found by.** Reading the cost of [an earlier fix](stock_s3_clients_are_refused.md).

**Cause.** Amazon's JavaScript library presigns with the CRC32 of no bytes, so that value was passed over in every URL.

**Fix.** It is passed over only beside `x-amz-sdk-checksum-algorithm` and `x-id`. Release 3.1205 of that library adds both to a checksum of its own, for an object and for a part, and not the first to one that its user gives. The signature covers them.

**Test.** `only_a_urls_checksum_of_no_bytes_is_passed_over`, which failed before the fix. Its accepted URL is now spelled as that library's.

**What remains.** A user of that library who gives both that checksum and its algorithm gets a URL that takes any body.
