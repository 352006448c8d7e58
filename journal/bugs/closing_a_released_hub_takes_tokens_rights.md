# Closing a released hub took tokens' rights

**How it showed.** After `verify`, the hub was closed to users and then turned off. Tokens that were used meanwhile stayed locked out.

**Found by.** A test of the fixes to legacy tokens' rights.

**Cause.** A refusal in all of a user's own repositories was obeyed after the release too, when the hub has no time to relent.

**Fix.** After `verify`, such a refusal is ignored. A revocation still counts.

**Test.** `a_released_hub_that_is_closed_to_a_user_takes_no_rights`.

**Cost.** It does not help a user with no repository of her own, or where the hub is closed only to uploads.
