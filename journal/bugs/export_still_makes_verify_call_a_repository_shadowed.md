# An export still made `verify` call a repository shadowed

**Found by:** a review of an earlier fix, with real processes.

**How it showed:** After an export, `verify` failed if the repository was deleted and collected, if its name was used again, or if the export had stopped before its push. It advised recovering what the owner had deleted.

**Cause:** The hub's commits were sought only in the repository that has the name now, and the hub's own first commit counted as somebody's work.

**Fix:** When an export asks for the large files of its heads, the gateway notes those heads under the name, at format level six. `verify` counts them as Tessera's, and looks for the hub's large files in the repositories that sent them, unless their owners have deleted those. Under such a name, a hub's repository that has only its first commit shadows nothing.

**Test:** `an_export_shadows_nothing_once_its_name_is_used_again_or_if_it_broke_off` in `lab/scenarios/tests/migration/export.rs`.

**Cost:** one small record for each distinct exported head of a repository that was made or renamed here, while the hub is attached. The records are never removed.

**What remains:** these cases still need the waiver after an export by release 0.4, or if the hub lists an annotated tag of a collected repository by the tag's own id.
