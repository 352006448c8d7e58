# What an export may write, and what a verdict is worth

Nineteen bugs of export, `verify` and git's twins had one cause: each part guessed what another had done. The export guessed from git's refs what Tessera owns. `verify` guessed from today's refs what an export had written. Git guessed from a verdict that no true objects were left on the hub.

## Export asks the gateway

Git's protocol cannot say whether a repository has switched, whose account its owner is, which names it hides, or which large files a commit has. Two routes now do: `GET API/export` and `POST API/export/large-files`.

| Option | Why not |
|---|---|
| Add fields to the Hub's own routes | Before the switch their answers are the legacy hub's, and gateways cache them. |
| Ask the admin API | Owners export too, and they cannot reach it. |
| Let a worker export | It would have to store the other server's token. |

An export makes about five more small requests for each repository. That was counted, not timed.

## `verify` knows what it has imported

"The store has this commit" is not enough to rule out a late write, since a round that was broken off may have imported it. So the import marks each late commit, and the mark goes when the commit has its branch. The table exists since 0.2, and renames copy it.
A record of each export was the other option. It would miss `git push --mirror`, and all the exports that 0.4 has made.

## A verdict has a level

The orders record the format level of the last round and of the last verdict. Older records read as level zero.

| What becomes of an older verdict | Outcome |
|---|---|
| It ends with the upgrade | A store whose hub is gone could never verify again, and its nodes would refuse to start without the hub. |
| It only stops allowing twins | The operator is not told, and turns the hub off with objects still on it. |
| **It allows no twins, and ends once the hub answers** | Chosen. |

One case stays awkward. A node still has the `legacy` setting, the verdict is old, and the hub is silent. That hub may be off for good, or restarting, and a twin is for ever. So git is refused for commits that have neither objects nor a twin, and the refusal says to remove the setting, as the guide's last step does. A timer would turn an outage into a loss. [A verdict of 0.4 on a hub without git](bugs/upgrade_refuses_git_once_a_released_hub_is_off.md) is the exception.

## Git's request fetches what it lacks

The guard used to look at the refs of the switch, and refuse. It now asks about the commits that lack objects, and fetches those that the hub shows. The hub has no descendant of a commit that it lacks, so a run of commits that 0.3 made costs two questions. A refusal alone would have shut git out of a repository from the moment that somebody rescued a commit until the next `verify`.

A duplicate's source is found by their common first commit. A node reads the commits of all migrated repositories once for that, in a task of its own, and only when a duplicate needs it. A search for each duplicate would cost the product of both numbers. A request waits ten seconds for the reading, and is then told to try again. None of this has been timed on a large store.
