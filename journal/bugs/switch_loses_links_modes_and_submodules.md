# A switch dropped links, modes and submodules in silence

**Found by** using the product as a git user would: push a link, a script and a submodule through a gateway, migrate, and pull.

**How it showed.** `verify` released the hub. The link was a text file that held its target's name, the script could not be run, and the submodule's commit was nowhere. The waiver `git` spoke only of access.

**Cause.** The import and `verify` both read trees through the Hub API, which shows no modes and no submodules. Two checks that share a blind spot are one check.

**Fix.** The import fetches [git's own objects](../git-objects.md), so nothing is lost with the hub. Until gateways [served git](../serving-git.md), the first link, executable and submodule also blocked the switch. A hub that speaks git and does not give the objects blocks as `git-objects`, since nobody can then say what would be lost.

**Tests.** `git_objects::links_modes_and_submodules_outlive_the_hub_and_a_commit_by_the_api`, `a_link_and_a_tag_that_are_pushed_just_before_the_seal_are_kept` and `a_hub_that_withholds_its_objects_blocks_the_switch_and_verify`.
