# huggingface_hub 1.8 could not upload for six hours after a purge

**How it showed.** A trainer uploaded a checkpoint, purged the one before, and got a 400 for every try of the next. If another process deleted its repository and made it again, every try got a 403.

**Found by.** A tester of the clients and connectors.

**Cause.** A refusal gives the token a new chunk-API URL, which empties the client's memory of offers. But these releases keep their pass and that URL until the pass expires, and so never asked for it.
The source of 1.4, 1.6, 1.12 and 1.18 has the same cache.

**Fix.** They do ask a batch how to upload. For a pass's lifetime after a token's last such refusal, the batch tells releases 1.0 to 1.22 to send whole files (`gateway/src/lfs/batch.rs`).
A pass to a deleted repository counts as such a refusal. So the upload is refused once, and succeeds when it is run again.
If the repository was made again on the legacy hub directly, it is refused for a few seconds.

Stating a short expiry was not tried. hf_xet would then renew its pass twice a minute, and each renewal looks like a new upload.

**Test.** `a_library_that_keeps_its_pass_is_refused_only_once_after_a_purge` and `a_library_that_keeps_its_pass_is_refused_only_once_by_a_remade_repository`, in `lab/scenarios/tests/clients/deduplication.rs`.

**Cost.** For those six hours, these releases send every byte with that token, to any repository. The gateway still stores each chunk once. Each of their batches makes one more read of the metadata,
and the records in `epoch` gain a last field. Not measured. Each file then goes in one request, so one closed connection fails an upload that Xet would have finished.
A cell's outage during a shard can start those six hours too.
