# Checkpoints that cost nothing to make or keep

## The problem

The main job reads hundreds of gigabytes of new data in each run, and every byte must be checked.
The load generator must also cost much less than the server, or it is what gets measured.

| Way to check an answer | Why not |
|---|---|
| Keep the files, and compare | Every load machine would need the whole estate on a fast disk. |
| Hash the download | SHA-256 ran at 1.4 GB/s a core here, the same order of cost as serving the bytes, and cannot check a range. |
| Use random bytes from a seed | They do not compress, so the codec, a main cost of the server, would be skipped. |
| Draw each weight from N(0, 0.02) | A logarithm and a cosine for every two bytes. |

## The choice

A checkpoint is a list of stretches of endless *streams*, and a new version replaces some stretches
with new streams. So a recipe of a few numbers gives any range of any version, and the bytes that
versions share are known exactly.

Each 4 KiB page of a stream is a window on a 256 KiB table of true samples, with the signs and low
mantissa bits flipped by a window on a table of noise. Copying windows from one table alone would be
as fast, but a compressor could find the repeats and flatter the store.

| Measured, on one core | |
|---|---|
| Generating | 24 GB/s |
| Generating and comparing | 11 GB/s, about 8 times SHA-256 |
| Stored size of bf16, by Tessera's codec | 0.671, as for weights that are sampled one by one (0.67) |
| Chunks that repeat by accident, in 512 MiB | none |

The first version flipped all but the top two bits of the mantissa, on the guess that the rest are
uniform. They are not quite: the test of the distribution found a fourth moment of 3.22 where a
normal one has 3. With three bits kept it passes.

The legacy hub's stand-in stores a seeded file as its recipe, so an estate takes no disk and any
number of mirrors can serve it. Seeding costs only the SHA-256: 13 GB took 10 processor seconds.

## What it is not

Real weights differ in scale from layer to layer, and may compress better or worse. Real training
changes every weight that is not frozen; the scattered edits here stand for whatever makes successive
files share 60 to 90%. Edits are never under 1 MiB, unless the file is too small for that: files are
scaled down but chunks are not, so smaller edits would mostly measure their own edges.
