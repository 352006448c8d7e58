# A removed member makes a repository by giving its owner as a number

**How it showed.** The operator removed Ada from `lab`. She made a repository there by the legacy hub's own form, which gives its owner as `uid=7`.

**Found by.** An attack on the fix for [the same form with a name](removed_member_creates_by_a_form.md).

**Cause.** The gateway searched the body for names.

**Fix.** [The hub now gives its users' roles](../the-hub-gives-roles.md), so it refuses her itself. From `migrate start` the form is not passed at all. Before that, an unsettled limit keeps her token and every cookie from any unlisted write that names no repository.

**Test.** `a_reader_makes_no_repository_by_the_hubs_own_form`.

**Cost.** None.
