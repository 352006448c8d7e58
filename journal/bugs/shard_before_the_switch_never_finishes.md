# Before the switch, a large chunked upload never finished for a client that hung up

**How it showed.** A client that waited less long than the copy to the legacy hub takes sent its shard twelve times, and was never answered.

**Found by.** The review of 89b5310.

**Cause.** A shard is answered only once the hub has its files. That copy ended with the connection, and the next attempt began it again.

**Fix.** Once the files have their roots, the copy goes on without its request (`hub/src/forwarded/lasting_copy.rs`). It still ends if the
token does. A new attempt on the same gateway waits for it. One on another gateway makes a copy of its own, and any attempt after the first
copy has ended finds the files there.

**Test.** `the_copy_of_a_chunked_upload_goes_on_when_its_client_hangs_up`.

**Cost.** A client that has gone for good still has its files copied, within its account's allowance. A gateway keeps at most 256 such copies,
and half as many for one account. Time was not measured.
