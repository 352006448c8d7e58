# huggingface_hub 1.30 to 2.5 could not download a file of over 50 GB

**How it showed.** `hf_hub_download` said that the file was too large for the regular method. Smaller files came, but never by Xet.

**Found by.** A tester of the clients and connectors.

**Cause.** Those releases believe only the reply to [their second HEAD](second_head_stale_cache.md), which had no Xet headers.

**Fix.** They send no second HEAD now, and are told of Xet for a file of that size. Smaller ones [still come without it](new_library_without_cookies_misfiles.md).

**Test.** `no_release_sends_a_second_head_whose_failure_it_would_hide` and `a_release_that_follows_every_redirect_is_told_of_xet_for_a_file_that_needs_it`. No test in the suite moves 50 GB.

**Cost.** None.
