# A token that arrived just before a seal was never tried on that repository

**How it showed.** A token was first seen after the worker's trials and before its seal. It could then write where the hub only let it read, until `verify`.

**Found by.** Not recorded. It came to light during the work on other fixes.

**Cause.** The gateway left a repository that was not sealed to the worker, which had already read its list of tokens. With `--request-rate` that gap can last minutes.

**Fix.** A token is listed before the gateway reads the catalog. The worker tries newcomers when its turn has come, and reads the list again under the seal. If that has
another, it releases the seal, tries it, and seals again.

**Test.** `a_token_that_is_first_seen_just_before_the_seal_is_tried_too`.

**Cost.** Two more reads of the list for each switch, one of them under the seal beside the others, and one more write for each new token and owner. The trials of newcomers
are not paced. While the metadata is full, a new token's first trials are repeated every two seconds of its use. No speed was measured.
