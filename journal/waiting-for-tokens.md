# A request waits only for what it needs to know of its token

## The problem

The main job was late at almost every load. With 4,096 legacy tokens at 24 Gb/s, 275 of 284 late pulls had lost most of their time waiting for their token. A study of 020d30f found two causes.

- **A new token** was examined owner after owner, in about 480 metadata calls for 16 organisations. All its requests, public reads too, then waited up to 5 s for trials in other repositories.
  On six gateways with a round trip of 10 ms, 140 and 142 of 384 requests took over 2 s. The longest public resolve took 3.5 s, and the longest private one 11.5 s.
- **Every token was examined again after 30 s,** while its requests waited up to 1 s. With a token for each resolve, each waited, and cost 21 metadata calls and a commit.

## What changed, and why no right is wider

| Change | Why it is safe |
|---|---|
| `public`: a read whose token is due is first tried without it. | It gets what anybody gets. |
| `quick`: if that is refused, three questions go to the hub at once. Is `whoami` unchanged? May the token read this repository? Is a stranger refused there? Each yes lasts one lifetime on that node, and nothing is written. | The record must allow the read too. The hub has then said yes in this very repository, where an examination only samples. Any other answer leads to the old examination, and so does every write. |
| `trials`: a request about one repository waits only for that repository's trial. Listings, creations and duplicates still wait for all. | The door always demanded that trial. The wait was bounded by a timer, so no promise rested on it. But a token that is limited elsewhere can now read, until that is found, what the hub lets it read. |
| `parallel`: each step of an examination treats all owners at once. | Whatever was written before the token's record still is. |
| `early`: a token that writes or lists is examined in the background after 60 to 90% of its lifetime. The share differs between nodes, and the first one's record spares the rest. | It only asks sooner. |
| `patrol`: workers take sixteenths of a lap from one record, and stream the tokens. Each used to load every token and ask about it. | Every token is still asked about in each lap. A worker asks at most twenty a second, however many there are. |

The third question is for a repository that was hidden here after its switch. It is still public on the hub, whose yes then says nothing of the token.

## What each gains

The study's script, with etcd, Ceph, six gateways and round trips of 10 ms, on a release build with a switch for each of the first three changes. The machine had a load of 50 to 75 on 32 cores.
These are single runs, unless two figures are given. The build was the first version, before the corrections below. The first row is the study's, from another machine.

| One new token, 384 requests | Over 2 s | Longest public resolve, ms | Longest private, ms |
|---|---|---|---|
| 020d30f | 140, 142 | 3,500, 3,400 | 11,300, 11,500 |
| `parallel` | 16, 13 | 2,072, 2,179 | 2,740, 2,642 |
| `parallel` and `public` | 11 | 1,784 | 2,622 |
| `parallel` and `trials` | 0 | 182 | 862 |
| All | 0, 0 | 138, 118 | 1,043, 738 |

| 300 tokens that are due, each used once | Public resolve, median and p99, ms | Private |
|---|---|---|
| `parallel` | 424, 590 | 415, 566 |
| All but `quick` | 63, 103 | 387, 519 |
| All | 57, 90 | 114, 153 |

So `public` is what helps public reads of old tokens, `quick` private ones, and `trials` new tokens. `early` and `patrol` were not measured, and `parallel` only against the study.

On the embedded main job at 24 Gb/s, with the scaled threshold, that first version had 99.7, 99.2 and 99.8% of pulls on time. Its parent had just under 99.0, 99.1 and 98.1%.
The p99 of a short pull's wait for its token fell from between 78 and 135 ms to between 8 and 23.

## What failed, and what was not built

- **Not even reading a token's record for a public read.** The first version tried anonymously whenever the token was not in memory. A private pull that moved to another gateway then cost the hub
  one more request, which an existing test caught. Now only a token that is due or unknown is set aside, so a public resolve has two more metadata reads than in the table.
- **An anonymous pass.** An independent tester found that clients keep a read pass for hours, so its owner got a 403 once she had hidden her repository. The pass now carries the unused token, encrypted, and uses it after a refusal.
- **A worker that could decrypt no token** would have finished each lap before the others got a share. It now pauses for each token too.
- **Waiting only for `whoami`,** as the study proposed, was not built. A demotion that `whoami` hides would count one examination later, and a dormant token would get one write.
  So an examination still writes its date, which is also what shares it with other nodes. A read starts none, unless the hub cannot confirm it, as for a repository that was made here.
- **A new token's first private read** still waits for a whole examination, and each gateway that gets such a request in that second makes its own. [A later change](first-use-of-a-token.md) removed that, and the examination before a push.
