# A stranger's refused upload blocked a switch

**How it showed.** On a hub that judges a write only at its commit, one refused upload to a public repository blocked its switch with `unknown-rights`.

**Found by.** A test of the fixes to legacy tokens' rights.

**Cause.** Leave to upload was noted as a writer's grant.

**Fix.** The note is made once the hub has accepted the token's commit.

**Test.** `leave_to_upload_without_a_commit_blocks_no_switch`.

**Cost.** A writer by a grant who has not committed through a gateway is not named. Whoever such a hub lets upload may still send chunks until the switch.
