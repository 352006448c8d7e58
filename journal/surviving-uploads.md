# Uploads that survive

## The problem

A 1 GB upload was killed at 91 to 93% and repeated. huggingface_hub 0.25 and git-lfs sent all of it again, and hf_xet 60 to 100%.
Behind a proxy that ends requests after a minute, `tessera push` sent 1,497 MiB of a 300 MiB file and gave up. An upload that outlasted
its URL was stored, and then failed at `verify`.

## Parts

They use the [S3 bridge's code](parts.md).

| Question | Choice | Why |
|---|---|---|
| From what length? | More than four parts of 64 MiB. | Clients send parts one after another, and each ends with a pack and a few commits. Before the switch a whole file streams to both stores at once, but one in parts is sent on only at the end. |
| Who opens the upload? | The first part that arrives. | A batch may name hundreds of files that are never sent. |
| Its id? | A hash of the token, the file and the parts' length. | With a random one, a repeated upload of 200 GB would count twice against the quota for a day. Two uploads of one file then share their parts, so the second succeeds if it finds the root. |
| Are the parts' ETags checked? | No. | The file's SHA-256 is, and only all parts together can have it. |

We had expected every old client to repeat a part. huggingface_hub 0.16 repeats it only after a 503, and git-lfs's agent never does.

## What a Xet upload had sent

Each pack is noted under its repository and grantee, in the commit that pins it, until a shard names it. An upload's first question is answered
with those packs, 16 GiB at a time. A note is one more operation for each pack and no more calls; looking for notes is one call, which small files are spared.

- **Scanning the repository's pins** needs no new record, but reads every offer of the last day.
- **A hint for each sampled chunk** finds a pack only when the client asks about it, which is once in 64 MiB: about half would be sent again.
- **Offering whole packs is not enough.** hf_xet sends several at once, so with eight of them a file of 1 GB that is cut at 90% has only half in finished
  packs. That is by arithmetic. So the start of a broken pack is kept as a shorter one, if it has 2 MiB. Nobody names it unless it is offered, and the collector takes it otherwise.

## Shorter packs

Starting the push again with a lower limit would read and hash the file again for each step. Instead a pack is split when it is sent, and its terms
when they are named. A cut makes the limit a quarter of that request, and 32 arrivals double it. A 413 counts as a cut, and a 503 does not.

## URLs

A client gets a whole batch's URLs at once, so the last file of a folder can expire while the first is moving. Lengthening their lives by the batch's size would
need no record, but an idle URL for 200 GB would then work for weeks. Instead a request that ends in the second half of their life leaves an empty pin, and
an expired URL works while that is recent. An upload that takes less than 12 hours pays nothing. Chunk clients already renew their passes.

**Not done:** a download's URL still expires between two ranges of a client that never renews it.
