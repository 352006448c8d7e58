# A listing spent a user's rate limit

**How it showed.** A list of 11 pages cost 200 requests with the user's token, and 1,000 if sorted.

**Found by.** A test of the fixes to legacy tokens' rights.

**Cause.** Her whole list was read again for each of the operator's pages on which she sees nothing.

**Fix.** A list that has been read whole is remembered for a token lifetime, and spares the pages with none of its private repositories.

**Test.** `a_listing_reads_a_users_own_list_once`.

**Cost.** A new grant may take a lifetime to show in a listing of several pages.
