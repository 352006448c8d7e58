# The library's upload fails if it crosses an upgrade from version 0.1 (open)

**How it showed.** A node was upgraded between huggingface_hub's request for a URL and its PUT. It got [the 503](upgrade_refuses_upload_url.md) six times, and gave up.
git-lfs asked for a new URL, and succeeded.

**Found by.** Not recorded. It came to light during the work on other fixes.

**Cause.** Version 0.1 kept no token's text, neither in the URL nor in the store, and the library shows none with a PUT. So the hub cannot be asked.

**Fix.** None is possible. The node has the same URL, bytes and records whether the hub still honours the token or has ended it, and the hub answers only to the token's text. A 200 says
that the file is saved, so it would let an ended token fill a quota or bring a purged file back. Any other answer fails the upload, since the library repeats only the same PUT, with no
token. Nothing is lost, and the same call succeeds when it is made again. So does the PUT, as soon as any request has shown that token to an upgraded node.

**Test.** `lab/scenarios/known-issues/stuck/library_upload_fails_at_upgrade.py`, which is expected to fail. `an_upload_url_of_version_0_1_works_or_else_can_be_retried` shows both
answers without a node of that version.

**Cost.** None.

**Since then.** Its script has been removed. Only an upgrade from an early release meets this, and [the guide](../../docs/upgrading-earlier.md#from-89b5310-or-earlier) says what to do.
