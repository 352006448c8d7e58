# A token cannot be tried on a repository that the hub has already lost (open)

**How it showed.** A token could only read in one repository, which `whoami` did not say. The hub lost that repository, and it was salvaged. The token was first seen after
that, and wrote to it.

**Found by.** Not recorded. It came to light during the work on other fixes.

**Cause.** The limit showed only in the hub's answers about that repository. The same holds if the loss comes before a worker has imported its history, and for a switched
repository once the operator has waived `denied`.

**Fix.** None is possible for a token that comes after the loss: the hub then says exactly the same of it as of one without a limit, so to refuse it is to refuse every new token of
the owner's for ever. [Tokens that are known when the copy is made](salvage_widens_token.md) are tried.

Take two hubs that differ only in whether the token had that limit. Before the loss Tessera has neither the token's text nor a way to list tokens, so it cannot ask about it. After the
loss every route gives the same answers on both: `whoami` does not state the limit, the other repositories do not have it, and the lost one is denied to everybody. So Tessera acts alike
on both, and either widens the limited token or refuses the honest one. It did the second for a while to tokens that came between a loss and its salvage, and
[that was a bug](late_token_hangs_on_salvaged_copy.md). An operator who knows of such a limit can state it with `import-tokens --only`.

**Test.** `a_limit_outlasts_a_loss_that_comes_before_its_token_is_seen`. It was expected to fail, and passes since [salvages need grants](../grants-after-a-salvage.md). The narrower case that remains has no test.

**Cost.** None.
