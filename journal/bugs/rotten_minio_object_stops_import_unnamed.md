# A damaged object stopped an import, and was not named

**How it showed.** One bit was flipped on MinIO's disk. The repository never switched, sound keys were held back, and no message named the key.

**Found by.** A tester's script, on a real MinIO.

**Cause.** An answer that broke off, or a 5xx, ended the whole pass with an error that lacked its key.

**Fix.** A pass goes on past such keys, and then fails with a line for each. It ends early after more than 32, since the server is then probably down. `plan` and `verify` name the key too. The operator writes or deletes it through a gateway. No waiver covers it, because a standing waiver would then give up sound keys in an outage.

**Test.** `a_rotten_object_is_named_and_holds_back_no_other`.

**Cost.** If the old server fails every read, `status` says so only after 33 keys have failed.
