# A rename on the legacy hub undid `org remove`

**How it showed.** The operator removed Bob from `lab`. His account on the hub was renamed, and the same token read `lab`'s private repository again.

**Found by.** A tester of the operator's tools.

**Cause.** Removals and reading roles are filed under the user's name, and the next adoption gave the token another.

**Fix.** Before a token's record names another user, the old name's removals are copied to the new one, and its reading roles to the token's ceiling.
A token that is first seen after the rename has nothing to tie it to the old name. It is removed only once one of the older tokens has been shown, and is never made a reader.

**Test.** `what_the_operator_took_from_a_user_outlasts_a_rename_on_the_legacy_hub`.

**Cost.** A few more calls at a rename.

**Still open.** `renamed_member_with_a_new_token` shows that remainder. Filing the limits under the hub's id for the user would close it where the hub gives ids,
and a token of that user has been seen. That needs a new table, and was not tried.
