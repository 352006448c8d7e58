# `tessera log` printed a title's control characters

**Found by.** A test of our client, as a lead.

**Cause.** Tables printed their cells as they were, and any writer chooses a title or a path.

**Fix.** Every table spells such characters out.

**Test.** `a_cell_cannot_command_the_terminal`.
