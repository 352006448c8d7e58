# A switch dropped links, modes and submodules in silence

**Found by** using the product as a git user would: push a link, a script and a submodule through a gateway, migrate, and pull.

**How it showed.** `verify` released the hub. The link was a text file that held its target's name, the script could not be run, and the submodule's commit was nowhere. The waiver `git` spoke only of access.

**Cause.** The import and `verify` both read trees through the Hub API, which shows no modes and no submodules. Two checks that share a blind spot are one check.

**Fix.** The import fetches [git's own objects](../git-objects.md), so nothing is lost with the hub. While no gateway serves git, the first link, executable and submodule that the import meets block the switch and `verify` as `links-and-modes`. A hub that speaks git and does not give the objects blocks as `git-objects`, since nobody can then say what would be lost.

**Tests.** `git_objects::links_modes_and_submodules_block_the_switch_by_name`, `a_link_that_is_pushed_just_before_the_seal_blocks_the_switch` and `a_hub_that_withholds_its_objects_blocks_the_switch_and_verify`.
