# A blocked file's `/blob/` URL gets a 404 (no fault)

**How it showed.** A checker of P98 asked for a blocked file's page, and got a 404 where it expected a 403.

**Found by.** That checker, without load.

**Cause.** The stand-in hub has no pages. A gateway asks the hub first and withholds only a success, so it relayed the hub's 404. That URL gets the same 404 with no block.

**Fix.** None is needed.

**Test.** `no_page_of_a_repository_with_a_blocked_file_is_passed_on` has a hub with pages, and gets the 403.

**Cost.** None.
