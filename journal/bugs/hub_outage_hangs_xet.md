# A short outage of the legacy hub put hf_xet to sleep for hours

**How it showed.** The legacy hub failed for 55 s while huggingface_hub 1.8 downloaded a file that only it had. The download did not go on when the hub was back.

**Found by.** A tester who checked every promise.

**Cause.** hf_xet 1.4.3 sleeps for up to 2.5 hours after a request's second error. Reads are held for two minutes so that it does not come to that, but the bytes of
the legacy hub were not: they failed after the connector's own 20 s.

**Fix.** A relay that fails is held, and opened again where it stopped, from the store if the file has been copied meanwhile. [A longer outage](restarted_gateway_hangs_xet.md) still puts that client to sleep.

**Test.** `a_read_outlasts_an_outage_that_is_longer_than_the_connectors_patience`.

**Cost.** While the legacy hub cannot send a file, a download of it fails after 140 s or more, and not after 20.
