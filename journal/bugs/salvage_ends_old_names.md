# A salvage ended a repository's old names and other spellings

**How it showed.** A renamed repository was copied whole, lost by the hub, and salvaged with no loss reported. Its old name, and its name in another case, then got a 404 for good.

**Found by.** A tester of the operator's tools.

**Cause.** An alias leads only to a repository with the hub's id that it names, and a salvage takes that id out of the record. And only a switch found out whether the hub ignores case,
and how few digits name a commit.

**Fix.** For a salvaged repository, the alias is compared with the id that the salvage keeps beside it. A worker also asks those two questions when it parks a copy.

**Test.** `an_old_name_and_another_spelling_outlast_a_salvage`.

**Cost.** About two more requests to the hub for each copy that is parked, and one more read for each redirect to a salvaged repository. A copy that is lost while its large files are still being fetched keeps only
the aliases that were used through a gateway, and takes only the usual short ids.
