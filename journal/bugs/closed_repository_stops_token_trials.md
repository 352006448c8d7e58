# A repository that is closed to everybody never switched

**How it showed.** Once tokens were tried on every repository, one whose LFS route refuses everybody, for downloads too, waited for ever if
its owner had a token. `a_closed_repository_stops_no_start_or_creation_and_can_be_waived` timed out.

**Found by.** Not recorded. It came to light during the work on other fixes.

**Cause.** A trial in which the operator is refused too shows nothing, and was repeated without end.

**Fix.** The token then passes if the hub shows it that repository's refs. If the hub does not, the repository still waits until the token
is revoked or its scope is stated, and says so.

**Test.** That test, in its first form. For a short while it had been changed to avoid the case.

**Cost.** As in an archived repository, a limit on writing that the hub cannot show there is lost at the switch.
