# Nothing noticed a lifecycle rule that deletes packs, or a checksum that is ignored

**Found by** a reading of the manual's warnings.

**How it showed.** Uploads were acknowledged into a bucket that would delete them. And with `checksum = "crc64nvme"`, a server that does not know it took a damaged body.

**Fix.** Both show in the reply to a PUT, so neither needs a request or a right of its own (`objects/src/replies.rs`).

- A pack's PUT fails if its reply has `x-amz-expiration`, and the error names the rule. Markers still pass, so that nodes start and serve.
- A PUT carries `Content-MD5` too until a reply has repeated the CRC, and again once one does not.

**Tests.** `a_pack_that_a_lifecycle_rule_would_delete_is_not_taken_for_stored` and `a_server_gets_md5_too_until_it_has_shown_that_it_knows_the_cheaper_checksum`.

**Our own regression.** At first that held in a bucket with versions too. But Ceph sends the header there for a rule that takes only old versions, so every upload failed (`rule_for_old_versions_on_ceph_refuses_all_uploads`). MinIO, on which we had tried such a rule, does not.
A reply that names a version is now never refused, and `an_expiry_that_ceph_states_for_old_versions_refuses_no_pack` shows it.

**Cost.** A cell with such a rule takes no uploads, however far off the expiry is.

**Left.** A rule that is added later deletes the packs that are there, and so does one on a server that does not report it, or in a bucket with versions. A server that repeats the CRC without verifying it is believed.
