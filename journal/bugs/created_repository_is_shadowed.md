# A new repository was forgotten after one false denial

**How it showed.** The simulation's `lies` story failed on 89b5310 with the seeds 613070034039, 69442845306, 995531730836,
149057389452, 20269482733, 158769147976 and 160305682716. A gateway forwarded a creation before `migrate start`, and acknowledged it.
A later creation of the same name was then born in Tessera, and hid the hub's repository.

**Found by.** The simulation.

**Cause.** The hub's answer to a creation holds no `_id`, so the gateway asks for it. If that one answer was a false 404, the name kept
its tombstone, and nothing recorded that the hub had it.

**Fix.** `adopt_created` sets an empty copy aside, under the id `unseen`, before the creation is acknowledged. Like any other copy that is
set aside, it reserves the name and fails `verify`. It goes when the hub shows a new repository of that name, or by `migrate drop`.

**Test.** `a_repository_that_is_denied_as_soon_as_it_is_made_keeps_its_name`.

**Cost.** One more transaction, only when the hub denies what it has just made. If its owner really deleted it on the hub in that moment,
the operator must drop the empty copy. No format changed.
