# A page was taken for a signed URL

**Found by.** A tester who browsed the legacy hub through a gateway. It was in no release.

**How it showed.** From the first order to switch, `/issues?assignee=0` and `/user/reset_password?token=` got a 410.

**Cause.** Gateways refuse the hub's signed URLs from then on, and knew one by `sig` or `token` anywhere in a key of its query.

**Fix.** `sig` counts only at the start or end of a word. An HTML answer is passed on unless it has a header of a stored file, such as `Accept-Ranges` or `Last-Modified`.
A hub that sends a stored HTML file without any of those is not noticed.

**Test.** `a_page_whose_query_only_looks_signed_outlives_the_first_order_to_switch`.
