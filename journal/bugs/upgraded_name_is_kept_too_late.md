# A stranger can still get what the operator made under 0.1 (open)

**How it showed.** The operator made the private `internal/weights` under 0.1. After the upgrade, Eve registered `internal` on the legacy hub. She read that repository after either of these:

1. She moved an old repository of her own under the name.
2. She made a new repository there, and the operator ran `token create internal`.

**Found by.** A tester of the fixes.

**Cause.** Such a name is [kept only when a token first comes with it](upgrade_keeps_no_name.md), and only if the hub lists no older repository there. 1: a repository keeps its date when it is moved.
2: `token create` comes first, finds a repository of the hub's under the name, and shares it.

**Fix.** None has been tried. 1 needs the names to be kept at the first start after the upgrade, and a move before that could not be told. For 2, the command could ask what a token's adoption
asks, but it would then fail for such a name while the hub is down.

**Test.** The script `upgraded_name_is_kept_too_late` is expected to fail. It shows 1, or 2 with `HOW=token`.

**Cost.** None.
