# Passed routes gave away private names

**How it showed.** A stranger who asked for a private repository's old name was told the new one. And a private repository answered unlike a missing one.

**Found by.** A test of rights and secrecy on real processes.

**Cause.** The refusal was made from the record that the name led to. For pages the gateway denied a hidden repository and the hub a missing one. For git it was the other way round.

**Fix.** A refusal repeats only the name that was asked for. For git and renames the gateway words both denials. For other routes it asks whether the hub shows the switched repository
to the request's own credentials, and if not, passes the request on as for a missing one. To word every denial ourselves would have turned each missing image of a page into a prompt for a password.

**Test.** `a_private_repository_answers_a_stranger_as_a_missing_one_does`.

**Cost.** One or two more requests to the hub for a stranger's request. If the hub answers a stranger's page with a redirect to its login, a request with a cookie can still tell the two apart.

**Since then.** One case remained. [That case is fixed too](login_redirect_reveals_a_private_name.md).
