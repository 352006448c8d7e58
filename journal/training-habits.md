# Patterns, deletions and many ranks

## The problem

A study followed an engineer's first hour with `tessera push` and `pull`, beside `hf`. A model that was saved again in shards left its old single
file on the branch, and `from_pretrained` loaded that. A folder with a growing log could not be pushed. Of eight ranks that pulled one model, seven failed.

## Patterns

They are `hf`'s, in which `*` crosses slashes, since people bring their patterns from there. `globset` does that by default, and was already a
dependency of the `.gitignore` reader. Git's own rules would have made `*/optimizer.pt` miss deeper folders without a word.

Each option takes one value. If it took several, `push REPOSITORY out --delete '*' step-2` would read the path as a second pattern and clear the whole branch.
For the like reason an empty `PATH` is refused with `--delete`, and so is the pattern `/`: both are what a script gives when its variable is not set.

## What a deletion takes

| Option | Outcome |
|---|---|
| Whatever matches at the commit's parent | The branch ends exactly as the folder is. But an upload can last an hour, and this takes files that were committed meanwhile, which the user never saw. |
| The paths that matched at the start | Still takes a file that was rewritten meanwhile. |
| Those paths, while they have the same bytes | Chosen. The result is as if the other commit had come second. |

The hub rebases no deletion, so such a commit names its exact parent, and is compared again after a 412. That costs retries on a busy branch, and
needs no new rule in the hub. A deletion whose answer was lost is looked for in the history like any other commit.

Before the switch, the first listing may come from a replica that lags. The push then deletes less than it might, and never more.

A push without `--delete` still leaves the old single file, as `hf upload` does. Deleting it unasked would break the rule that a push deletes only what is named, so the push warns.

## Many ranks

A lock on the whole folder would be simplest, but would hold up pulls of different paths, and would leave a file behind. So a pull that finds a partial file
locked waits for that file alone, and then begins it again. Usually it finds the right bytes and only verifies them. It holds no partial file of
that path while it waits, and whoever holds one waits for nobody, so there is no deadlock.

Waiting alone leaves a gap. A pull can find no file, and take the lock just after another has finished and let go. It would fetch the file again and replace it, and every
other pull would have to verify it again. So it looks once more when it has the lock. In the test, eight pulls together fetch each byte once.

Where locks do not reach other machines, the later pull takes the partial file over. If the loser took it straight back, neither might ever finish. So it waits
until the file is gone or has stopped changing. That was not tried on a real network file system.
