# An export gave a private repository to a namesake

**Found by:** a test of the operator's tools, with real processes.

**How it showed:** A stranger registered a Tessera user's name on the legacy hub. The operator's `export --all` put that user's private repository into his account.

**Cause:** The export knew an owner only by name.

**Fix:** The gateway says whether the owner is an account of Tessera's own in a store that has migrated a hub. Such a private repository goes under the same name only if the other token is that owner's, or the server lacks the Hub's API. The check comes before the repository is created, and holds even if nobody has the name there yet. `--same-accounts` lifts it.

**Test:** `an_export_gives_no_private_repository_to_a_namesake_of_its_owner` in `lab/scenarios/tests/migration/export.rs`.

**The same by another route:** an owner closes their account on the hub, and a stranger registers the name. So the gateway also asks whether the hub still has one of a few repositories that the owner had there, under its old `_id`. `an_export_gives_nothing_private_to_a_name_that_its_owner_has_left` shows it. That costs one request to the hub each time that a private repository is looked at, which is twice in an export.

**Limit:** that check needs a gateway with the hub, and an owner who has a repository from it.
