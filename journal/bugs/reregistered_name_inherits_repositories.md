# Whoever registered a freed name on the hub got its repositories here

**How it showed.** Dan closed his account on the hub after his repositories had switched. Mallory registered `dan`, read them and deleted one. The same worked for an
organisation.

**Found by.** The review of 89b5310.

**Cause.** Only the name in `whoami` was kept, and not the account's id.

**Fix.** The hub's id for each name is kept when it is first seen. A token that shows another id is a namesake's, and has no rights of Tessera's under that
name. The name passes on by itself if nothing is left under it here, and otherwise with `import-tokens --same-accounts`. If the first holder never showed
a token, a newcomer is believed only while the hub still has one of the name's switched repositories, by its id. So is every new token on
[a hub whose `whoami` gives no ids](name_without_id_changes_hands.md).

**Test.** `a_name_that_is_registered_again_brings_none_of_its_repositories` and `nor_does_it_if_its_first_holder_never_showed_a_token`.
`a_name_that_nothing_is_left_under_passes_to_its_new_holder` is the control.

**Cost.** A new table, `name-holder`, one more field at the end of a token's record, and one more read for each name whenever a token is examined. That was not
measured. A namesake's own repositories on the hub wait for the operator with `unknown-rights`, and it can make none here until then.
