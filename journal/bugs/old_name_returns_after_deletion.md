# An old name came back when its successor was deleted

**How it showed.** `x` was renamed to `v1`. A new `x` was made and deleted, and the hub then knew no `x`. Gateways served `v1` for it again.

**Found by.** Not recorded. It came to light during the work on other fixes.

**Cause.** A new repository only hid the alias of its name, and nothing ever ended one.

**Fix.** An alias has a state. It *lapses* when the hub twice fails to redirect the name, although it shows a repository under the alias's
target. A hub that has lost its disk shows neither, and so ends nothing. A lapsed alias is kept and asked about again, also by `verify`,
since the denial may still have been false. Once a repository or a duplicate has been made in Tessera under an old name, the alias is marked as
*reused*, for good: the hub does not hear of that creation, and goes on redirecting.

The mark is also written before any switched repository is deleted. At first it was written only before a creation. That ended the name
although the creation might fail, and missed successors that were made by an earlier release, or on the hub.

**Test.** `an_old_name_that_is_used_again_and_deleted_leads_nowhere` and `a_false_denial_does_not_cost_an_old_name`, and
`deleting_the_successor_ends_an_old_name_whatever_the_hub_says`, in `lab/scenarios/tests/migration/old_names.rs`.

**Cost.** An alias has one more field, at its end, which an earlier release ignores. A creation and a deletion each make one more
read. This was not measured.
