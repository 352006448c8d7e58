# Why the same bugs kept coming

At 020d30f, [`bugs/`](bugs) had 503 pages, and the open list had grown from 40 to 70 while we fixed case after case. So the pages were sorted by cause.
The classes are model-labelled: by title, and for about 130 pages also by their text. A page has one class, although some have two causes.

| Cause | Pages | Open then |
|---|---|---|
| Behaviour added on top of the legacy hub before the switch: purges, commit conditions, tags' messages, quotas | 52 | 12 |
| Inferring a legacy token's rights | 44 | 4 |
| Stock clients' caches and retries, and our guesses about them | 37 | 13 |
| etcd and its guard | 34 | 2 |
| `verify` and its verdict | 33 | 1 |
| Commits, duplicates and quotas after the switch | 33 | 1 |
| Salvage and recovery | 32 | 2 |
| Translating reads, and copying uploads to both stores | 32 | 3 |
| Running beside earlier releases | 30 | 13 |
| Stale or false answers of the hub | 27 | 5 |
| Backup, restore and ownership | 25 | 0 |
| Cells, damage and collection | 25 | 4 |
| Purges after the switch | 21 | 3 |
| Limits, settings and tests | 20 | 1 |
| Importing history | 19 | 2 |
| Renames and reused names | 18 | 2 |
| Our own client | 16 | 1 |
| The switch itself | 5 | 1 |

## What recurs

We had expected the switch to be the dangerous part. It has five pages: it was modelled first, and one store decides at every moment.
The pages come from where one of those two was missing.

1. **Two stores decide one thing.** The hub ordered commits, Tessera ordered purges, and nothing ordered both. Each fix added a note or a wait, which had races of its own.
   *Before the switch, a write that the hub can do goes to it, and any other waits for the switch.*
2. **A right is inferred from what was seen.** After a loss there is too little to see, and each guess widened some token. *Fail closed, and let the operator state it.*
3. **Old programs run beside new ones.** Each rule then needs a twin for nodes that do not know it. *Open every old store, and shut old nodes out.*
4. **A client's intent is guessed** from its cookies and its release. A wrong guess refuses an honest request, and a list of releases is out of date at the next one.
   *First try to remove what provokes the client. Treat an unknown release as the newest.*
5. **An error is taken for an absence, or for success:** a 404 from a proxy, an error inside a 200, a name that selects nothing. *An absence destroys nothing, and what cannot be answered truly is refused.*
6. **A check reads only what it thinks is at risk.** `verify` gained one more kind of root with each bug. *Read everything once.*

## What to do with a new one

Before the switch, a behaviour is our bug only if the same requests do better at the hub alone, or if Tessera breaks a promise by its own doing. Seven of the 70 showed with no Tessera anywhere.
If it is ours, find its cause above, and ask which mechanism can go before asking which to add.
