# A removed member gets his role back by taking his old name again (open)

**How it showed.** Bob had a role in `lab` from `org add`. He was renamed to Robert on the legacy hub, and the operator removed Robert. He took his old name back, and the same token read
`lab`'s private repository again, also with the hub off.

**Found by.** A tester of the fixes.

**Cause.** [A rename carries the removal](removed_member_returns_under_new_name.md) to the other name, but a role in that name's account counts instead of it.

**Fix.** None has been tried. A carried removal could take that role away. But neither has a date, so an old token that is shown late would then undo an `org add` that came after the removal.
Run `org remove` under both names.

The same tester saw an error in the other direction: a reader who is renamed, made a writer with `org add` and renamed again only reads.

**Test.** The script `old_name_undoes_removal` is expected to fail.

**Cost.** None.
