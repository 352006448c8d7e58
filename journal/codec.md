# The codec at rest

## The problem

Xet clients send weights as four byte groups under LZ4. Kept like that, a pack can be sent back as it
is, for almost no work. But it saves little, and old clients need it decoded all the same. The target
is 0.72 of the unique bytes on bf16, whichever client wrote them.

## The two sides, by their parts

`tessera-lab measure codec`, one core, the best of 20 passes, in MB/s of plain bytes.

| bf16 | Ours: byte planes | Xet's, served as stored |
|---|---|---|
| Stored share | **0.670** | 0.863 |
| In, from a whole file: encode | **2,670** | 570 |
| In, from a Xet client, before hashing | 980: decode theirs, encode ours | **1,550**: decode, to check the name |
| Out, cold, to an old client | **5,110**, verified | 1,550 |
| Out, cold, to a Xet client | 5,110 | **20,170**: only a checksum |
| Bytes from the object store, for each served | **0.67** | 0.86 |
| Bytes on the wire to a Xet client | 1.00 | **0.86** |

The 980 is worked out from the two steps. Three more runs on a busier machine gave 1,470 to 1,670 and
3,260 to 3,820 for ours, and 350 to 390 and 1,450 to 1,650 for Xet's.

| Stored share | Ours | Xet's |
|---|---|---|
| Generated fp32 | 0.836 | 0.946 |
| Real fp16: the 16 MB embedding table in `wordllama` 0.4 | 0.857 | 1.000 |
| The same weights, rounded to bf16 | 0.675 | 0.870 |

## End to end

Commit `1e3d54b` has both sides, chosen by `--xet-at-rest`. With it, a Xet client's chunks are stored as they
were sent, and whole files are encoded as it would encode them. A Xet download gets those bytes after only a
checksum, and the cache holds them in that form. Five releases of the real `hf_xet`, from 1.1.3 to 1.8.2,
downloaded from it correctly, with 0.863 of the file on the wire.

The main job on six cores, with its files in memory. Both sides ran in turn on the same three seeds.

| | Ours | Xet's, served as stored |
|---|---|---|
| `measure dedup`: stored over distinct bytes, old clients or `hf_xet` | **0.670 to 0.671** | 0.863 |
| One node at 7 Gb/s, all on time: its busy cores | **2.57, 2.59, 2.47** | 2.83, 2.96, 2.86 |
| Fetched for each byte served | **0.26, 0.30, 0.26** | 0.47, 0.47, 0.46 |
| p99 of Xet pulls, ms | **224, 193, 196** | 372, 417, 319 |
| The clients' busy cores | **1.03, 0.87, 0.80** | 1.22, 1.26, 1.11 |
| At 12 Gb/s, too much for both: on time, whole file / Xet (one run, on different seeds) | **84% / 81%** | 53% / 35% |
| etcd and Ceph at 2 Gb/s: Gb/s for each busy core | 0.50, 0.52, 0.50 | 0.47, 0.51, 0.51 |
| Fetched for each byte served | **0.44, 0.32, 0.40** | 0.59, 0.39, 0.52 |
| The real `hf_xet` pulls 500 MB over loopback, MB/s (`measure client`, twice) | **722, 644** | 402, 543 |

From the parts we had expected Xet's side to win at least for Xet clients, since a cold byte costs it a
quarter of the work. It lost there too. The two protocols want a chunk in different forms, so they no longer
share the cache, and the node misses a quarter to a half more bytes. The client must decode what it gets. And a reconstruction has
to load the table of every pack in its range before the first byte can be asked for, where ours is arithmetic.

It has two more costs that no benchmark shows. A reconstruction holds only while its chunks keep their
encoding, which healing can change. And the checksum is of the encoded bytes, so it no longer covers the decoder.

We did not try caching only the encoded form. That would share the cache again, but every old client's byte
would be decoded at 1,550 MB/s, and the worse protocol counts.

## The choice: ours

It takes 22% less disk, and a tenth less of the node's time in the main job. A Xet client's packs are
re-encoded as they arrive.

The price is 16% more bytes on the wire to Xet clients. Loopback does not charge for that, and a client on a
slow link would pay all of it. Encoding Xet's form on the way out would cost 1.75 processor seconds a GB, which
is why we do not.

## How ours works

In a weight, the byte with the exponent takes few values and the mantissa is noise. So a chunk is split
into planes of one, two or four bytes, and only the predictable planes are coded. A sample of 1 KiB
picks the width, or zstd for text and zeros, or nothing. No file is parsed, so any format gains.

The first version coded planes with zstd's Huffman coder. That must decode one symbol to find the
next, and decoding is on every cold read. The second keeps a prefix code but stores its bits by tree
node, so that vector instructions decode 64 symbols at a time. On the real bf16 weights, in turn, three
runs each:

| | Stored share | Encode | Decode and verify |
|---|---|---|---|
| zstd's Huffman coder (the parent of `cc4b727`) | 0.675 | 1,020 to 1,310 | 1,600 to 2,310 |
| The tree, with AVX-512 | 0.675 | 1,480 to 1,840 | 3,090 to 3,630 |

That is about 550 lines of our own in place of a library, for 1.5 to 2.3 times the decoding speed. The
checksum is over the plain bytes, so a fault in them gives an error and never wrong bytes. Processors
without AVX-512 use an SSSE3 or a portable form, which give the same bytes and were not timed.
