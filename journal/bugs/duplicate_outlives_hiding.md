# A duplicate that was waiting copied what was committed after its source had been hidden

**How it showed.** Bob's duplicate of a public repository waited for a frozen legacy hub. Ada made the repository private, and only then committed a secret. His copy had the secret, and was public.

**Found by.** A tester of the core.

**Cause.** The caller's rights, and the source's visibility, were read only at the start.

**Fix.** Once the copy is filled, and before it is named, the caller is admitted again. If the source's record has changed, or they may no longer write there, the copy is abandoned and begun anew
(`hub/src/duplicate.rs`). So a token that is revoked meanwhile gets no copy either, and the owner's own copy is as private as the source has become.

**Test.** `a_source_that_is_hidden_meanwhile_gives_away_nothing_that_is_committed_then` in `lab/scenarios/tests/store/duplicates.rs`.

**Cost.** A duplicate opens its source twice. If the source is hidden during each of three tries, [a stranger's gets a 503](settings_starve_a_duplicate.md). Not measured.
