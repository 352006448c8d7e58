# A salvage gave a limited token the repository

**How it showed.** A token worked in one repository only, which `whoami` did not say. Its owner made a second, private one. That was copied with `--no-switch`,
lost by the hub, and salvaged. The token read it, where a switch would have been blocked with `unknown-rights`. `recover` tried no token either.

**Found by.** Not recorded. It came to light during the work on other fixes.

**Cause.** Tokens were tried just before a switch. A salvage has no such step, and by then the hub cannot be asked.

**Fix.** A worker also tries them when it leaves a copy to wait, for its large files or for the order to switch, and [now earlier](paused_copy_widens_token.md). A token that comes later is tried on those copies
along with the switched repositories. Where a trial shows too little, the token's record names the repository, and goes on naming it once it is set aside or salvaged.
`recover` tries the tokens on the hub's repository first. [A loss that comes before any trial](token_after_loss_is_untried.md) stays open.

**Test.** `a_limit_outlasts_a_salvage_whether_the_token_or_the_copy_came_first`, `a_trial_of_a_copy_that_shows_nothing_gives_no_right_after_its_salvage` and
`a_limit_outlasts_a_recovery`.

**Cost.** One more request to the hub for each token and each copy that waits, or two if it waits for both. A token whose trial failed needs `import-tokens --only` after
a salvage. It was not measured.
