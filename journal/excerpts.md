# Dedup answers that name no real pack

## The problem

A dedup answer listed the real packs of files that the caller may read, and concealed the other chunks in them. Two things were wrong.

- **It confirmed guesses.** Upload guessed bytes as a whole file, so that the server deduplicates them, and then ask about that file. If
  the answer names a pack that you did not make, or has concealed chunks, then someone else held those bytes.
- **An offer was a grant for 35 days.** It outlived a purge, so anyone who had been offered a file could state it again.

Our attack tests asked only whether a private byte could be read. One of them even asserted that the shared pack was named.

## The options

| Option | Why not |
|---|---|
| Give each real pack another name for each token, and leave out its concealed chunks. | The places where one pack ends and the next begins still show which stretch was someone else's. It also needs a record for each name. |
| Offer only packs that the caller's account made. | A fine-tune would never find its public base, and a pack's absence from the answer confirms the guess just as well. |
| Do not deduplicate whole files across tenants. | That is the saving that the store exists for. |
| Keep the file and its repository's purge count in each grant. | It ends offers at a purge, but leaves the first problem. |
| **List excerpts of files.** | Chosen. |

An *excerpt* is consecutive chunks of one file. Its name holds the repository, eight bytes of the SHA-256 and a byte offset, so nothing
is stored for it. An answer lists each distinct chunk once, under the first file that has it, and so depends only on files that the
caller may read. When a shard arrives, the excerpts are looked up in those files' manifests. Downloads have always used invented packs.

This takes fewer metadata calls. An answer used to read a grant for each pack, and write those that were missing, and the shard read them
all again. Now the answer writes only its pin, and the shard scans the upload's pins once. A pass costs one more read, made beside another.

## What a purge takes back

My first plan was to look every excerpt up by its root, so that a purge ends all offers at once. That breaks **reachable**: an honest
upload whose predecessor is purged meanwhile would be refused. The protocol has no way to ask a client to prove that it has the bytes,
so that upload cannot be told from a thief's. So the answer's pin holds the manifests, and the one upload to which the offer was made can
finish. Any other upload must find the root, and have the right to read it.

Stock clients remember answers for seven days, and would be refused once for each purge of an old checkpoint. So the chunk-API URL now
changes with the repository's incarnation and with each purge in it, which gives the client an empty memory.

## What it costs

- A client that remembers an offer from *another* repository, whose file has since been purged or hidden, is refused once. Its next attempt succeeds.
- A client keeps a cache folder for each repository and each purge, where it had one for each token.
- A client's guard against fragmentation now sees runs in the earlier file, and not in packs. A long chain of very small edits that is
  pushed as chunks can therefore fragment further than before. I have not measured this.
