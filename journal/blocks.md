# Blocking a file

A purge [waits for the switch](purge-after-the-switch.md), which may be weeks away, and any upload undoes it. An operator needs to stop a leaked file now, at no cost to other reads.

These were weighed by reading the code. Only the last was built.

| Where the block is | For | Against |
|---|---|---|
| In the repository, beside the root | One write | It must follow renames, false ids, duplicates and copies: the machinery that was just removed. |
| One list, which gateways poll | One write, and no key in any read | A gateway may trust it for only a second. So every download would fail with that one metadata group, or else blocks would fail open. |
| One record by hash, read for each download | Simple | A further round trip, to another group. |
| **A copy in every partition** | Read in the calls that a download makes anyway | A read and a write for each partition, and a change is not atomic. |

Blocks are rare and downloads are not. A change that is interrupted shows as incomplete, and is repeated.

Two ways round it were found while writing it:

- A warm resolve does not read the root. It renews its trust in a cached one if the version of the repository's purges stands, and would have served a blocked file
  for as long as it stayed popular. So the call that reads the ref also reads the version of the partition's list: one more key, and no more calls.
- An upload of chunks is offered files that it probably resembles, without knowing any hash. It could append a byte to a blocked file, and download that. So offers leave
  blocked files out. That is one more read for each offer, made beside that of the roots.

The answer is a 403. With a 404, `huggingface_hub` would remember the absence for that commit after the block was lifted.

Two more were at first only written down as limits. An independent test got a 200 for a blocked file by each, so both were closed:

- An inline file that only the legacy hub has. Its hash is known once it has been read, and the block is looked up then, beside the tombstone.
- A restore of an earlier backup. Blocks are now logged in the cells, as revoked tokens are. A removal deletes its entries, and is not logged itself:
  that would need an order among entries, and a block that comes back does no harm.
