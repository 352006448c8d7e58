# An ordinary token was enough to turn the hub off

**How it showed.** The nodes were given a user's token by mistake, so another user's private repository was never seen. `migrate
verify --json` and `migrate status` said, with no condition, that the legacy hub could be turned off. After an upgrade, `status`
also repeated the verdict of version 0.1, which had asked for even less.

**Found by.** The review of 89b5310.

**Cause.** Commit 5e35920 moved the need for evidence from the verdict into one sentence of the printed report, and changed two
tests to match.

**Fix.** The verdict again needs a token that was shown to be an operator's, or an inventory. It is recorded in a new field,
`is_released`, which alone makes `status` say so and stops gateways asking the hub. Records of earlier releases lack the field, so
their verdicts no longer count. `verify` still exits 0 if it finds no problem, since a healthy hub that is empty, or holds only
its operator's repositories, gives the same answers.

**Test.** `a_token_that_sees_only_its_own_needs_an_inventory_to_end_the_migration` and
`a_verify_that_passed_on_an_empty_hub_hides_nothing_when_its_disk_is_back` have their assertions from before 5e35920 again, and
failed without the fix. `the_verdict_of_an_earlier_release_does_not_release_the_hub` is a unit test of the new field.

**Cost.** A field at the end of the migration's record. A store that an earlier release verified must be verified again, or
restarted without `--legacy`. A hub with no other owner's repository needs an inventory.
