# Damage to another file's chunk kept a repository from being duplicated

**How it showed.** `check` found every file whole, yet a duplicate waited two minutes and failed, every time.

**Found by.** The review of 89b5310.

**Cause.** A copy refused any pack that was marked as damaged, and has no bytes with which to store its chunks anew.

**Fix.** A copy reads back the chunks that it needs of such a pack, and goes on if they are sound. If they are not, it fails at
once.

**Test.** `a_file_can_be_copied_out_of_a_damaged_pack_if_its_own_chunks_are_sound`.

**Cost.** A copy reads what it needs of packs that are marked as damaged, even if `inspect_reused` is off.
