# A waiver passed to the next repository of its name

**How it showed.** The operator waived `git` for `prod`. Its owner moved it aside and renamed `staging` to `prod`, which then switched on that waiver, for good.

**Found by.** A script that used the product as an operator would.

**Cause.** Waivers were filed under a name. Only `denied` also kept ids.

**Fix.** They are [filed under the hub's `_id`](../names-change-hands.md). The search for the same mistake found it in the waivers `shadowed` and `not-found`, and in orders that name one repository.

**Test.** `a_waiver_follows_its_repository_and_not_its_name`, `a_waiver_of_a_shadowed_repository_does_not_cover_the_next`, `a_repository_that_is_held_back_by_name_stays_so_after_a_rename` and `an_order_to_switch_does_not_pass_to_the_next_holder_of_its_name`.

**Cost.** Up to four more reads when an obstacle is judged. A waiver for a name that no repository has is refused.
