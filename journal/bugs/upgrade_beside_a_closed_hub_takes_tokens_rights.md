# A closed hub took tokens' rights once its verdict was withdrawn

**Found by.** A test of backups and upgrades.

**How it showed.** A released hub had been closed to users. An upgrade or an undelete withdrew the verdict, and every legacy token that was used lost all its rights.

**Cause.** A closed hub was forgiven only while the verdict stood.

**Fix.** The orders remember that a verdict has been given, and that is enough.

**Test.** `a_closed_hub_takes_no_rights_when_its_verdict_is_withdrawn`.

**Cost.** From the first verdict on, a user whom the hub shuts out of all her own repositories keeps her rights until her token is revoked. A later `verify` names it.
