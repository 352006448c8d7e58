# An export followed an old name into another owner's repository

**Found by.** A test of exports, with real processes.

**How it showed.** A name that the hub still redirected was used again in Tessera. Its private weights were uploaded into the repository that the redirect led to.

**Cause.** Nothing compared the name that answered with the one that was asked for.

**Fix.** A name whose refs come from another repository counts as missing, and is created. If it still leads elsewhere, the export refuses.

**Test.** `an_export_does_not_follow_an_old_name_into_anothers_repository`.
