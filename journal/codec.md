# The codec at rest

## The problem

Xet clients send weights as four byte groups under LZ4. Kept like that, a pack can be sent back as it
is, for almost no work. But it saves little, and old clients need it decoded all the same. The target
is 0.72 of the unique bytes on bf16, whichever client wrote them.

## The two sides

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

Both codecs are built, but serving as stored was measured by its parts and never end to end. It fails
the target for space, whatever its speed.

## The choice: ours

It takes 22% less disk, and a cache of stored blocks holds 29% more. The main job is judged by the
worse protocol, and migration and old clients are all whole files: there ours is three to five times
faster in both directions. A Xet client's packs are re-encoded as they arrive, and measure 0.670 to
0.671 with the real `hf_xet`.

The price is paid by Xet downloads. They get plain bytes, 16% more on the wire, and a cold one costs
0.15 more processor seconds a GB. Encoding Xet's form on the way out would cost 1.75, which is why we
do not. In return both protocols share one cache, and a download never names a real pack.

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
