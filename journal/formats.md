# The stored formats

## The problem

A read must go from a byte range to verified bytes with no lookup for each chunk, in a file of up to
500 GB. The collector must be able to take single chunks out of an object without touching any file
that uses the others. And a Xet client's pack must fit as it is, under the name that it gave.

Only the [codec](codec.md) was settled by measuring rivals. The rest follows from those needs; the
figures below check the result.

## A pack

```text
"TPAK" | version | count | for each chunk: hash, plain bytes, stored bytes, CRC-32C, codec | CRC-32C | chunks
```

| Choice | Instead of | Why |
|---|---|---|
| One table, at the front | Xet's header before each chunk | One request gives every offset. Hugging Face has written that without such a table it fetched 4 bytes for each that it served. |
| The table in the object | The table in metadata | It takes 45 bytes a chunk, or 12 TB for 275 billion. The pack record has only its length, so that it is fetched exactly. |
| The name is Xet's hash of the plain chunks | A hash of the object | Re-encoding and compaction change the object, but no name and no manifest. |
| A swept chunk keeps its entry | Renumbering | The same: manifests name chunks by number. It costs 45 bytes. |
| Each chunk is encoded alone | Larger frames | A range read decodes only what it needs, and compaction copies survivors as they are. Weights have no repeats for a larger frame to find. |
| Reads check a CRC of the *plain* bytes | BLAKE3, or a CRC of the stored bytes | One core does CRC-32C at 20 GB/s and BLAKE3 at 4.3, which is slower than decoding. Over plain bytes it also catches a fault of the decoder. Hashes are checked where bytes come in. |

The CRC guards against accidents. It does not stop someone who can write to the object store.

## A manifest

A file is a list of *runs*: pack, first chunk, count, bytes, repeats. It has no chunk hashes, since
the tables have them, so a fresh file takes one run for each 64 MiB. The repeats make a stretch of
zeros one run of one chunk.

| File | Where its bytes are found | Extra requests for a cold read |
|---|---|---|
| Up to 2 KiB | In the root itself | None, and no pack |
| Its runs fit in 2 KiB | The runs are in the root | None |
| Any other | A pack of its own: an index by byte offset, then pages of about 16 KiB | Its table, its index and one page |

A long manifest is an ordinary pack so that pins, checks, caches and collection need no second
path. One pack also bounds it, at about 4,000 pages; a file that needs more is refused.

## Versions

The table, the index, each page and each metadata record start with a version. A table's checksum is
tested before its version, so that a flipped bit is not taken for a later release. Codecs are
numbered for each chunk, so a new one needs no new format.

## Did it work?

| Measured | |
|---|---|
| Stored bytes fetched for each byte served, cold, bf16: a whole file / 10 MiB ranges | 0.67 / 0.69 |
| The same, for the sixtieth checkpoint of a chain, on Ceph | 0.73 / 0.78 |
| 64 KiB from a manifest of 1.5 million chunks, over the same from a small file ([first runs](main-job.md)) | 1.02 to 1.04, with one page loaded |

The price is the table. A full pack's is 47 kB, so a cold read of 64 KiB fetches about as much table
as data, and only after the pack's record. The sixtieth checkpoint of a chain touches dozens of
packs, and pays that for each. Splitting tables into pages would trade bytes for yet more
requests, and [requests are what cost](fragmentation.md).
