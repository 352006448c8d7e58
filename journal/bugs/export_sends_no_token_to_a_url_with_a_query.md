# An export sent no token to a URL with a query

**Found by:** a test of the operator's tools, with real processes.

**How it showed:** A server whose upload URLs end in `?size=N` answered every large file with a 401, though git-lfs could push there.

**Cause:** The export took any query for a signature, and ignored the batch's `authenticated`.

**Fix:** It leaves the token out only if the batch says `authenticated`, the action has its own header, the query has a key that holds a signature, or the URL is another server's.

**Test:** `an_action_gets_the_token_unless_it_has_credentials_or_leads_elsewhere` in `crates/client/src/export/large_files.rs`.
