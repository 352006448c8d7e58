# A repeat on purpose was refused as a retry

**Found by:** a review of the promises against the last fixes.

**How it showed:** huggingface_hub after 1.8 got a 412 if it committed A, B and A under one title within 15 minutes.

**Cause:** That commit has the same body as [a late retry](retried_folder_upload_undoes_commit.md) of the first, and both were refused.

**Fix:** Only the repeat asks for a preupload again. That sets a cookie with the branch's head, and a digest of the paths, sizes and inline files' first bytes (`hub/src/prepared.rs`). An earlier commit is no first try if the digest is this commit's, that head came after the earlier commit and had already lost its files, and the large ones among them have been uploaded again.

**Why this cookie is safe where the first was not:** that one named only a head, so another upload's excused a retry, and its absence refused honest commits. This one only ever excuses, and only the commit that it describes.

**Test:** `a_repeat_on_purpose_is_made` and `a_retry_is_not_excused_by_the_preupload_of_another_checkpoint` in `lab/scenarios/tests/clients/repeats.rs`.

**What remains:** The 412 stays for a commit of over 256 files, for one that only deletes, without cookies, in a bucket, and before the switch, where a preupload learns no head. A retry is wrongly excused if, after its files were changed, its own process announces the same paths and sizes once more, with inline files that differ only past 512 bytes and no large file that is new.
