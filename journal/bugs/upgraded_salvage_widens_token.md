# The salvage of a copy from before an upgrade gave a limited token the repository

**How it showed.** The legacy hub refused a token in one private repository, which `whoami` did not say. 89b5310 copied that with `--no-switch`. The store was upgraded, and `verify` passed.
The hub then lost the repository, and after its salvage the token read it.

**Found by.** A tester of upgrades.

**Cause.** [Tokens are tried on a copy](salvage_widens_token.md) by the worker that makes it. A copy that already waited got no job after the upgrade, and `verify` tried no token on it.

**Fix.** [`verify` now does](rehearsal_misses_blocks.md), and the guide says to run it after an upgrade. If the hub loses the repository before that, it is a case of
[`token_after_loss_is_untried`](token_after_loss_is_untried.md), which stays open.

**Test.** `a_limit_that_the_copys_worker_did_not_find_outlasts_a_salvage`.

**Cost.** That of those trials.
