# A second run of aria2 joined two versions

**How it showed.** aria2 was stopped, the path was overwritten with as many bytes, and aria2 was run again. It exited with 0 and a mixture.

**Found by.** The review of 89b5310.

**Cause.** Every run begins with a GET of the whole file. We answered that with a cookie, and took the cookie as proof of what the partial
file held.

**Fix.** That cookie is gone. Every reply of the bridge has `Digest: SHA-256=`, and aria2 checks the finished file against it, wherever its
parts came from. An inline file that is only on the legacy hub has no known SHA-256, so the gateway reads it and hashes it for aria2. We
first judged those ranges by the path's history, but `aria2c -c` sends them to the signed URL, and still joined two versions.

**Test.** The two tests with `aria2` in their names in `lab/scenarios/tests/clients/overwrites.rs`.

**Cost.** One more header. aria2 reads each file once more, and learns of a mixture only when it has fetched the rest. Not measured.
