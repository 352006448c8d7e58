# A name that was renamed away twice led to its first target

**How it showed.** An owner renamed `latest` to `v1`, made a new `latest`, and renamed that to `v2`. Gateways served `v1` for `latest`, also
after the switch.

**Found by.** The review of 89b5310.

**Cause.** The first redirect was stored, and the hub was never asked about that name again.

**Fix.** Until `verify` has passed, each use of an old name asks the hub, and `verify` itself asks about every stored alias. An alias is
written on condition of the version that was read before the hub was asked, so a slow answer cannot replace a later one. The first
repository's copy used to be recognised as renamed by that alias. If the alias now leads elsewhere, it is recognised by its `_id` under its
new name.

**Test.** `a_name_that_is_renamed_away_twice_leads_to_the_second_repository`, in `lab/scenarios/tests/migration/old_names.rs`.

**Cost.** Until `verify` has passed, a request by an old name makes two more requests to the hub. A whole `verify` makes two for each old
name, and reads one record for each repository of a hub that ignores case. This was not measured. A rename on the hub after the last
`verify` is not noticed for a name that already has an alias.
