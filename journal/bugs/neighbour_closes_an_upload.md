# Another account's stalled downloads close an honest upload

**How it showed.** In the recorder's act `memory`, one account held 200 stalled downloads. Another account's upload of 400 KB paused for
three seconds, and its connection was closed with no answer, although there was no fault. Nothing was lost. 4669671 does the same.

**Found by.** The recorder.

**Cause.** When `connection_memory` is used up, whoever has the most loses the connections that have been silent longest. An upload by a signed URL
was counted against its address, and not against its account. So it shared the fate of all that was counted against that address. From another address it survived.

**Fix.** It is counted against the account that asked for its URL, as an upload of chunks is (`gateway/src/lfs/upload.rs`). A download by a signed URL stays with its address,
since such a URL may be handed to anybody, who could then use up its first owner's share.

**Test.** `stalled_downloads_do_not_close_another_accounts_upload_from_their_address` in `lab/scenarios/tests/store/attacks/exhaustion.rs`.

**Cost.** Each upload looks its token up once more, usually in memory. An account's uploads from many addresses now have one share between them. Not measured.
