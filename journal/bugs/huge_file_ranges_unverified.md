# Ranges of a huge file on the legacy hub were not verified

**How it showed.** A file of over 256 MiB had rotted on the legacy hub, and had not been copied yet. A range of under 8 MiB was relayed with
the wrong bytes. So was every range if the hub could not send the file in a minute, and then hf_xet and hf_transfer reported success.

**Found by.** Not recorded. It came to light during the work on other fixes.

**Cause.** The hub has only the whole file's hash, and clients do not wait in silence for [a longer check](library_whole_download_unverified.md).

**The first fix** covered downloads of the whole file (`hub-takeover/src/forward/last_part.rs`). Once the gateways have been asked for eight long parts, and clients have taken a sixteenth of
what the file has beyond 4 GiB, the last 32 MiB are sent at a byte every two seconds while the file is read whole. That is a guess, and did nothing for single ranges. It now applies only above `--legacy-check-size`, which has no default.

**What failed.** To make every range wait in silence, or to refuse it retryably. `HfFileSystem` read the last 64 KiB of a sound file of 300 MiB, through f4b1c68b:

| The hub's rate | Read from | Releases | Outcome |
|---|---|---|---|
| 3 MB/s | the hub itself | 0.36, 2.9 | 0.02 to 0.03 s |
| 3 MB/s | a gateway that checks every file | 0.36, 2.9 | 111 s, and then 0.1 s |
| 0.7 MB/s | the same | 0.36, 1.8, 2.9 | All three fail after 113 s |

**Fix.** Every range waits for its file's check, and for so long a file not in silence (`forward/drip.rs`). Its next bytes are fetched on the side, [twice](resumed_range_keeps_a_wrong_dripped_byte.md), and sent one every three seconds, or every seven if few are left. The last byte is never sent so.
When the checked bytes come, they must begin with those. Otherwise the reply breaks off, and the file is marked so that nobody resumes it. `models/reading.pml` has the rule.

Three changes keep that affordable. A check of over 256 MiB rests once nobody has waited for 15 s, so a request that hangs up does not cost 200 GB. Checks take turns in three classes of size, so a short file never waits behind a long one. And a reading that waits for its turn is not abandoned.

With a hub that sends 1.5 MB/s in all, the check of that file takes 210 s. `HfFileSystem` of 0.23, 0.36, 1.8 and 2.10 then read its last 64 KiB with no retry, and its last 8 bytes after some. So did `curl -r 0-7`. Five releases of hf_xet from 1.1 to 1.9, hf_transfer and our own client downloaded it.

**Test.** `no_short_range_of_a_huge_file_is_wrong`, which was expected to fail, and `a_range_keeps_its_client_waiting_during_a_check_and_ends_only_if_it_was_sent_right` in `lab/scenarios/tests/migration/ranges.rs`. The tests in `drip.rs` take hours of virtual time.
`a_long_check_rests_while_nobody_waits_for_it_and_goes_on_where_it_was` is in `crates/reading/tests/`. The four tests of the first fix now set `--legacy-check-size=256MiB`, and are otherwise unchanged.

**Cost.** It is large, and nothing lies between: SHA-256 says nothing of any byte until all have been read.

- The first range of an uncopied file takes as long as the hub needs to send all of it. That is over half an hour for 200 GB at 100 MB/s.
- A download in parts takes that time and then its own, so up to twice as long.
- A range of n bytes keeps its client for only about 7n seconds, and then that client's own patience. One that limits a request's total time fails, and so does any behind a proxy that buffers replies. Each new try takes the check further.
- Before `migrate start`, each gateway reads the file for itself. Whoever holds a connection open can have the hub send a whole file.
- The benchmark still sets the check size, so its figures leave this out. `--unscaled` has it.

**What remains.** The start of a reply that has not ended is unchecked, as in a download of a whole file. A client that keeps those bytes, and resumes with a range that has an end, is not stopped if the hub has sent the same wrong bytes twice and right ones later.
