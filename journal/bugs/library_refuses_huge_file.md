# huggingface_hub 1.30 to 2.5 could not download a file of over 50 GB

**How it showed.** `hf_hub_download` said that the file was too large for the regular method. Smaller files came, but never by Xet.

**Found by.** A tester of the clients and connectors.

**Cause.** Those releases believe only the reply to [their second HEAD](second_head_stale_cache.md), which had no Xet headers.

**Fix.** They send no second HEAD now.

**Test.** `a_release_that_follows_every_redirect_downloads_a_file_that_needs_xet`, which scales the library's limit down.

**Cost.** As for that bug.
