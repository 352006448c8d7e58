# The test of an early tag could make a deleted `main` again

**Closed.** The write that made a tag at itself is gone. Where no branch is sure to last, nothing is sent, and a tag that is not as gateways left it blocks as `went-backwards`.
That is the second trial below, which had been undone because it stalls: a stall with a waiver is better than a write that nobody asked for. It stalls less than that trial, since a tag
passes if the records of gateways show that it was made where it is listed more often than it was deleted there. One that existed before, and that a gateway deleted and made again at the same commit
before the start, still blocks: those records have no order. A deleted tag that is listed again now also blocks on a hub whose refusals do not tell, where two stale routes could bring it back.
The test is `no_ref_is_made_to_test_an_early_tag_if_the_default_is_in_doubt`. The rest of this page is from while it was open.

**How it showed.** On a hub without git, `main` stood at the commit of the default branch, `trunk`. Its owner deleted it on the hub while a worker tested an early tag.
Afterwards both the hub and Tessera had `main` again.

**Found by.** An attack on the fix of [`stale_replica_drops_early_tag`](stale_replica_drops_early_tag.md).

**Cause.** That test asks the hub to make its default branch, which nobody can delete. Without git, [`main` was taken for that](default_branch_without_git.md)
if it stood at the same commit.

**Fix.** The default branch is no longer guessed (`migration/src/early_tags.rs`). If it is in doubt, the hub is asked to make the tag, starting at that same tag. Either the name is taken,
or the starting point is missing. The tag's full name is used if the hub knows full names. Its short name is used only if it could not be a commit's id, and the hub's refusal shows that no branch has it.
Otherwise there is no verdict, as on any hub whose refusals do not tell.

**What remains.** The default branch is still preferred, since this write has two narrow races of its own: a hub that finds the starting point and makes the tag in two steps, with the tag's deletion
between them, and a hub without full names on which a branch of the tag's name is made just then. The worker logs an error if the hub makes the tag.
The script `early_tag_remakes_main` shows the second.

We tried to do without the short name. The script then holds, but its repository does not switch, and the test below fails: a tag that its owner had deleted on the hub before the start
blocks as `went-backwards`. On such a hub two stale routes could also bring any deleted early tag back, which is likelier than this race. So that was undone.

We then tried to do without this write altogether, and to doubt every tag that gets no verdict, which closes both races. The script held, but honest work was refused: a tag that had only been deleted and made again through a gateway
blocked its repository as `went-backwards`, because a second branch stood at the commit of `main`. The test below failed too. The waiver for that believes all of the hub's refs, and so risks more than one tag. That was undone as well.

Last, we looked for a write that can never succeed and still tells. The stand-in without full names makes a tag of any name, even an empty one or `a..b`. It gives one answer for a tag that it has and one that it lacks
if the request has no name, if it starts at `tags/NAME` or `NAME^{tag}`, or if it is a commit to the tag. So on that hub only the making of a ref tells, and only the default branch is sure to be refused.

Deleting the tag again was not tried: a hub may answer 200 for a tag that it has already, and a deletion that lands late would take a user's tag. No lock among gateways can help,
since the request may land after any timer, and the script's branch is made on the hub directly.

**Cost.** None in requests. On a hub with neither git nor full names, a tag that is named like a commit or a branch gets no verdict while the default is in doubt.
If a gateway made it before the start and it is not listed, it needs a waiver. If a gateway deleted it then, two stale routes can bring it back.
