# A verdict that named thousands of files could never be stored

**How it showed.** A dataset had 8,000 pointers without their objects. Its verdict named them all, exceeded a transaction, and was retried
for ever, so `verify` never ended.

**Found by.** The review of 89b5310.

**Cause.** Only the number of a verdict's lines was limited, and not their length. Its list of waived problems had no limit at all, nor had
a job's problems.

**Fix.** One module now bounds what a job stores (`migration/src/record_limits.rs`). A line of over 3,000 bytes loses its middle, and a list ends
at 128 KiB with the number of lines that it leaves out.

**Test.** `verify_ends_although_a_repository_lacks_thousands_of_files`, and the tests in `record_limits.rs`.

**Cost.** A report may show only the ends of a long finding.
