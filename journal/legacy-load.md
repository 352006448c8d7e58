# Not overloading the legacy hub

## The problem

The legacy hub is at its peak on the day of the cut-in. A gateway asked it about three times for each request that the client
would have made by itself, so a hub that had been on time fell many seconds behind. After `migrate start` only bytes were limited.

`tessera-lab measure legacy-load` shows this. It has 500 small repositories, 20 users who make 200 operations a second, and a
hub that can answer 330 requests a second. The same ten seconds are played against the hub, against a gateway that has just
started, and against that gateway from the moment of `migrate start`.

## What changed

| The extra requests | Now |
|---|---|
| A pull is up to four requests to Tessera, and each asked the hub again. | The resolve's answer travels with the client as a signed *receipt*, so that no gateway asks again. It counts for the client's rights only as long as a cached answer of the hub would. |
| A request for files by hash was split into a question about rights and one about files. | It is forwarded as one request. Only a yes for every file is used. |
| Each repository's first record took a request. | A page of the hub's listing gives up to a thousand records. |
| Each new token was examined at once, in about seven requests. | A public read goes ahead as an anonymous one, and its token is examined when the hub has time. |
| Workers sent as many requests as they could. | Each node has a window of requests, which grows by a fifth in a round and is halved when gateways see users' reads slow down. `tessera migrate request-rate` adds a fixed limit. |

The window follows users' reads and not the workers' own requests. Reads are all about equally cheap, so a longer time means a
queue, whereas one repository's history may take the hub a hundred times as long as another's.

## The result

Three runs of each on an idle machine, in turn. The hub by itself had every pull on time, with a p99 of 25 ms. Nothing failed in any run.

| | Target | Before (`0e0a8ba`) | After |
|---|---|---|---|
| After the cut-in: requests, over those of the users alone | 1.25 | 2.93, 2.94, 2.91 | **1.14, 1.14, 1.14** |
| Pulls on time, % | 99 | 0, 0, 0 | **99.95, 99.95, 99.95** |
| Their p99, ms | | 15,100 to 15,300 | 66, 65, 65 |
| After `migrate start`: requests, migration's included | | 1.79, 1.78, 1.77 | 1.40, 1.41, 1.42 |
| Pulls on time, % | 99 | 9.4, 9.1, 9.1 | **100, 100, 100** |
| Their p99, ms | | 2,440 to 2,480 | 40, 38, 39 |
| Repositories switched in those ten seconds | | 40, 40, 40 | 24, 32, 35 |
| Seconds until all had switched | | 36.5, 36.1, 36.5 | 35.7, 35.3, 35.6 |

This is one gateway, and 99% of the operations are reads. A push before the start still cost the hub nine requests, and [now costs twelve](bugs/false_answer_deletes_a_folder.md).

## Enrolling repositories gradually

On separate machines, a third of the main job's late pulls fell in the first three seconds after `migrate start`. We guessed that
they waited behind the commits with which a worker enrols a whole page of the listing. So we tried enrolling 16 repositories in
the first quarter of a second, and a sixteenth more in each one after that (`288cbe6`).

| After `migrate start` | All at once | Gradually |
|---|---|---|
| A pull's median, ms | 14.5, 14.4, 15.4 | 15.0, 15.2, 13.8 |
| Its p99, ms | 40.0, 37.6, 38.6 | 39.4, 38.8, 41.8 |
| Repositories switched in ten seconds | 24, 32, 35 | 28, 25, 22 |

No pull was quicker, so we removed it. That was wrong: this benchmark has an embedded store and no late pulls. On separate machines, with etcd's
disks limited, the late pulls of the first four seconds fell from 29 to 11 at 6 Gb/s, from 35 to 13 at 8, and from 70 to 10 at 12.
Migration kept its share. Those are single runs, of one build after the other. So it is back (`fdbb160`).
