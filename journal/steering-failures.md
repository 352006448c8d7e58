# When steering goes wrong

Steering was built and measured on machines that stayed up. A redirect takes the load balancer out of a download's path, so
we then asked what the balancer had been doing for us, and read the datagrams as an attacker would. The tests are in
`lab/scenarios/tests/steering/`.

## Who may be steered to

At first a gateway answered probes unless it was draining, had been replaced, or had failed to read the heartbeats. So one
that lacked the store's legacy hub still drew downloads, and refused each with a 503. And a cluster of 1,000 nodes reads the
heartbeats only every 100 seconds.

| Option | Verdict |
|---|---|
| Switch probes off from each place that notices a problem | Every new reason not to serve must remember to do so. That is how these were missed. |
| Ask `/health/ready` for each probe | It reads the metadata store, which takes longer than a probe may. It also tolerates 30 s without a cell. |
| One function that waits for nothing, and shares its list of objections with `/health/ready` | Chosen. A read of the metadata store counts for 2.5 s, so a node that hangs falls silent by itself. |

A probe also named no gateway. One that had taken over a dead gateway's address, as pods do, answered in its place, and the
client was sent to the dead one's URL. A probe now carries that URL.

## Which clients may be steered

We broke each real client's connection in the middle of a body, first behind a relay that plays a load balancer, and then by
killing the node that it had been steered to. Eleven clients survived the first, and the same eleven the second: six releases of
hf_xet, the two newest of `huggingface_hub` without Xet, git-lfs, aria2 and our own.

A frozen or unplugged node is different, because a balancer that closes silent connections turns it into a dead one. hf_xet
up to 1.2 has no timeout, so it survives behind such a balancer and would hang for ever once steered. It can be recognised,
since its fetches have no `User-Agent`, and it is now served in place like wget. That costs those releases the gain of steering.
Later ones wait two to five minutes. We accept that, but it is longer than they would wait behind a balancer.

## The root that is handed over

- The receiver took any root whose signature was right. A repeated datagram could so put back a root after a purge through a
  gateway that was alone, and therefore had not waited a second. It could also replace a newer root, which the next resolve
  would have gone on trusting. A root is now taken only if it was read after both.
- A file of up to 2 KiB is stored in its root, so its bytes crossed the network unencrypted, even in a cluster with TLS.
  Such roots are no longer sent.

## Crowds

Only a crowd reads through keepers. Whether a download was part of one was decided once, when it began, so the first few read
the whole file for themselves. Now all of a gateway's downloads of a file change over as soon as it sees a crowd there.
These are the times that one cold file was fetched (`measure crowd`, four gateways, debug builds on an overloaded machine):

| File | Clients | Decided once | Changing over |
|---|---|---|---|
| 256 MB | 8, twice | 2.63, 2.37 | 1.31, 1.21 |
| 256 MB | 32 | 2.11 | 1.05 |
| 256 MB | 200 | 2.35 | 1.15 |
| 64 MB | 8 | 2.43 | 2.74 |
| 64 MB | 100 | 1.43 | 1.27 |
| 64 MB | 1,000 | not run | 2.29 |

A small file gains nothing that we could measure, probably because the first clients have asked for all of it before there is a crowd to see.
Sending every read through keepers would mend that, and is what made long pulls late.

Crowds were also counted by repository and offset, so one client that fetched four files of a repository at once could look like a
crowd. They are now counted by file.
