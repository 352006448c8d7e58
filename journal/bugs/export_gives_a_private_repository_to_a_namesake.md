# An export gave a private repository to a namesake

**Found by:** a test of the operator's tools, with real processes.

**How it showed:** A stranger registered a Tessera user's name on the legacy hub. The operator's `export --all` put that user's private repository into his account.

**Cause:** The export knew an owner only by name.

**Fix:** The gateway says whether the owner is an account of Tessera's own in a store that has migrated a hub. Such a private repository goes under the same name only if the other token is that owner's, or the server lacks the Hub's API. The check comes before the repository is created, and holds even if nobody has the name there yet. `--same-accounts` lifts it.

**Test:** `an_export_gives_no_private_repository_to_a_namesake_of_its_owner` in `lab/scenarios/tests/migration/export.rs`.

**Limit:** the export does not notice that a name which both sides share has since changed hands on the hub.
