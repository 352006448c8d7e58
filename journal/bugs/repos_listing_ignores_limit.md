# An account's list of repositories ignored `limit`

**How it showed.** `/api/settings/repositories?limit=2` gave up to 50 to a page.

**Found by.** A check of every promise.

**Cause.** The route always asked for its largest page.

**Fix.** It takes the limit as the other paged routes do.

**Test.** `an_accounts_repositories_come_in_pages_of_the_size_asked_for`.

**Cost.** None.
