# The operator's token made public repositories in a legacy organisation by default

**How it showed.** It was suspected from reading, and a test confirmed it. After `migrate start`, a creation that stated no visibility was private
if a member made it, and public if the operator did.

**Found by.** Not recorded. It came to light during the work on other fixes.

**Cause.** An owner was taken for an organisation only if the caller had a role in it, and the operator has none.

**Fix.** For an operator, any name of the hub's may be an organisation's, unless an account or a kept token shows that it is a user's.

**Test.** `the_operator_does_not_overrule_an_organisations_private_default_either`.

**Cost.** Such a repository is private also if its owner is a user of whom nothing is known. The few more reads were not measured.
