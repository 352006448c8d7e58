# A token is examined without its owners' repositories

## The problem

On 500 machines, tokens' examinations, trials and questions were 52% of etcd's 31,100 calls a second, for about 33 new tokens a second.
Each examination [read all its owners' records three times](starts-and-new-tokens.md#new-tokens), and those lie in as many partitions. A budget put that off, and removed none.
Each node's first new token also scanned `member-removals` in all 4,096 partitions, inside a request. That was a quarter of all keys read.

We counted anew on `4378058e`, with `tessera_metadata_table_calls` of a gateway that had just started. The first fixes after 0.4 had changed none of it.

## What each reading was for, and what replaces it

| Reading | It had to show | Now |
|---|---|---|
| For the trials | Which repositories have switched, so that their sweep may have missed this token | **A swept list** in the owner's partition. A sweep enters its repository before it reads the tokens, and a gain is recorded before the list is read. A record is read only if its trial shows too little. |
| For a hub without ids | That the name has not changed hands | **A landmark:** the owner's oldest repository, recorded when a full reading has found the account rightful for every member. While the hub has that incarnation, the account is the same. |
| For `verify` | That each repository which the hub has listed is on record | **The digest** of the owner's list that was last noted, for ten minutes. |
| `member-removals` | Which members have an unsettled limit | **An index** in the first partition, written before each limit. |

The list and the index need no step in an upgrade. Each is used only once it says that it is whole, and the first reader at level six makes it so, by the old reading.
The budget stays for that first reading, for level five, and for owners who can have no landmark.

| Option that lost | Why |
|---|---|
| A cache at each node | A gateway meets 14 new tokens in a run, among 16 owners. |
| One node for each owner, which shares its readings | It needs signed answers between nodes, and still reads everything 16 times a second. |
| Try every name in the owner's index, and read no record | Before the switches, each etcd read would become a request to the hub. |
| Enter a repository at its switch | That puts a commit of another partition under the seal. Until its sweep, the mark protects it anyway. |
| Scan `member-removals` when a node starts | It leaves requests, but still grows with nodes times partitions. |
| No trials until a request or `verify` needs them | It would end most requests to the hub, but only by putting them off. Every late token would get a 503 in any outage, and lose everything if the hub died. |

## What it gave

One user in two organisations of 84 switched repositories each, on a hub without ids. Each figure is the mean of ten tokens at a gateway that has just started, and includes the resolve's own read.
The embedded engine has 16 partitions, so one reading of an owner is 16 calls there. With 4,096 it is 84, which the last column assumes.

| Calls to the metadata | Before | After | Before, with 4,096 partitions |
|---|---|---|---|
| A new token, private pull | 165 | 64 | 573 |
| A new token, public pull | 160 | 58 | 568 |
| A due token that is examined again, as for `whoami` | 56 | 25 | 192 |
| A known token, public pull | 4.7 | 2.7 | 4.7 |
| A known token, private pull | 4.7 | 3.6 | 4.7 |

By itself, each of the first three changes spares a new token 168 of those calls, and adds two or three. The first two also spare four scans each. Only the digest helps an examination that is repeated.
Two smaller changes make the last two rows:

- **A token's record marks the key under which its text was stored.** Each gateway used to glance at the text to see that.
- **A public read glances at its token once,** where the request and the queue each did. A new token is then also listed once, which spares a commit that always conflicted.

In the simulation, 20 new tokens read 617 records beside 200 repositories and 2,342 beside 800, nearly all for the first token. The budget had held them to 3,403 and 5,438 in 20 s, with the rest still to come.

**A long round has a lease.** Each gateway that met a due token with trials left began them all again. With an owner of 10,000 repositories, a round outlasts many lifetimes. One that has run for 5 s now keeps the others away.
A sweep tries 32 tokens at once instead of 8, still within the node's window. Neither was timed.

## The price

- One commit for each switch whose owner has a token, and about seven for each owner's first token.
- A switched repository whose sweep has not begun is no longer tried by a new token's round. Its sweep does that, as for any earlier token.
- With a landmark, an examination no longer sets aside the owner's lost copies. Workers and requests for them still do.
- After a gateway's death, a long round waits 15 s for its lease.

## Wrong guesses

- **That every sweep could enter its repository.** A test allows 15 commits for each switch, and found 15.09. Where the owner has no token, nobody can be completing the list, so a read will do.
- **That a living node's round gets on.** A test cut one gateway off from the hub. It renewed its lease while every trial timed out, and sound gateways waited for it. The first unanswered trial now ends the lease.
- **That the model could take all this at once.** With an upgrade, a second token and a retrial, Spin did not end in three minutes. `models/lazy_rights.pml` now has three stories, and 3.3 million states.

## What still stands in the way

- **The hub gets one request for each token and repository,** 173 for the token above, and again in `verify`. That is the promise. On a hub that limits each user's requests, `trials_spend_a_users_rate_limit` therefore stays:
  the limit shows only once it is spent, and a pace that is safe for any hub, of about one a second, would add minutes to every migration.
- **A new token still costs about 60 calls and 7 commits.** Fourteen read its own record, and ten look for salvages. By arithmetic that is 2,000 calls a second on 500 machines, where tokens made 16,000.
- **A known token's private request makes two trips in a row,** for its record and then for its user's account. The hub is asked beside the second. A new token's makes four.
- An owner whose oldest repository was made here, or who has had a salvage, has no landmark. On a hub without ids, each new token of theirs still reads all their records once.
- The landmark has tests, and no model.
