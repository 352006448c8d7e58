# A restore hid weights that the legacy hub still had

The check of promises found it. It has the cause, the fix and the test of [`bring_back_gives_a_repository_without_its_weights`](bring_back_gives_a_repository_without_its_weights.md).
