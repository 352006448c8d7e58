# After a salvage, the operator states rights

## The problem

A legacy hub can limit a token in one repository without saying so. Tessera finds such limits by trying each token on each repository before its switch.
A salvaged repository has no switch: the hub has lost it, and cannot be asked. So 020d30f tried every token on every *copy*, in case it was ever salvaged, and
then had to account for each way of missing that trial: a copy that was set aside and returned, a pause, a full record, a token first seen after the loss,
an examination that raced with the salvage, and a gateway that died in that race.

A study sorted the 503 pages of `bugs/`. Salvage and recovery had 32, and inferred rights 44. Three open bugs still widened a right at a salvage:
`rehearsal_keeps_a_stale_trial`, `upgraded_salvage_widens_token` and `token_after_loss_is_untried`. The last cannot be closed by any trial, since the evidence is gone before the token is seen.

## Options

| Option | Verdict |
|---|---|
| Patch the two bugs that can be patched | No. Each earlier patch had opened the next: one of these came from the fix for `rehearsal_locks_out_a_tried_token`. |
| No legacy token ever gets in | No. Old clients cannot all be given new tokens on the day of a disaster. |
| Grants in each token's record | No. They lie in other partitions, so a salvage would be many transactions, and a repository would still need a mark. |
| **Grants in the repository's record** | **Chosen.** They are written with its name, in one transaction, and every request reads that record already. |

Only the last was built.

## The rule

A legacy token may do the least of what its grant, its scope and its user's roles allow. So `org remove`, a demotion on the hub and a revocation all still count.
A grant does settle the *doubts* about a token: unknown limits, missing trials, and a name that may have changed hands. The list of candidates shows the first and the last.
A role from `org add` is not enough for a legacy token. That was the first draft, and it widened a right: a trial on the copy used to find a hidden limit, which overrode the role.

The plan had only `--grant`. But a salvage cannot be repeated, and its owner's token may first be seen next week. So `migrate grant` changes the list afterwards, with or without a hub.
It holds at most 256 tokens, about 2.3 KB, since every request reads it.

## What went, and what stays

`excuses.rs` and the trials on copies are deleted. A worker no longer tries an owner's tokens on each copy as well as at its switch, and a new token is not tried on copies.
So a limit that shows in only one copy is now found before that copy's switch, or by `verify`, as it always was for a repository that had no copy yet.

**A wrong guess.** The plan also deleted `salvage_log.rs` and the doubts about late holders, and for half an hour that was on main. An independent tester showed that it widened a right.
The hub lost Dan's only repository, and a later holder of `dan` showed a token before the salvage. Grants kept him out of that repository, but he kept the *name*, and so read the operator's
private duplicate `dan/copy`: a 404 on 020d30f, and now a 200. The seven tests of those doubts had all gone on passing, since each looked only at the salvaged repository. They now look at such a duplicate too, and the doubts are back.
To doubt at the examination instead would need no second look, but one false denial would then lock an honest owner out and block their switches. That was not built.

What 020d30f salvaged has no list, and keeps the rights that it had. Two fields of a token's record still bound those, and nothing adds to them.
A node of 020d30f would ignore the list, so a salvage or recovery waits for format level 2. Such a node's own `salvage` trusts trials that new workers no longer make, which the upgrade steps must say.

`token_after_loss_is_untried` remains for a repository that has *switched*, which the hub has then lost, and for which the operator has waived `denied`.
