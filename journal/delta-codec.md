# The delta codec

Checkpoints from real training share almost no chunk, so we store 0.67 of them, as compression alone would. Most of their weights have moved only a little, and that is what this codec stores.
**No pack uses it yet.** The codec, a generator and a benchmark exist.

## The design

Each number is read as an integer in numeric order, and the base's is subtracted. A study on a model of 34 million parameters had found that 13% smaller than XOR. The differences then take one of three forms, all on the prefix coder that packs already use.

| Form | When | Why |
|---|---|---|
| Gaps and values | Under a fifth of the numbers have changed | A prefix code spends at least a bit on each unchanged number, which is ten times an RL step's whole delta. |
| One byte each, and a list of the larger ones | Otherwise | A second plane would be nearly all zeros, and cost that bit again. |
| Planes | Over a third are larger than a byte, and all of fp32 | fp16 has three more bits of mantissa than bf16, so the same step is eight times as large. |

The form is chosen by two counts, since coding each chunk twice would halve the speed. The two thresholds come from reasoning, and were not tuned.
Sorting the numbers into classes by their exponent would save another 9 to 22%. It is left out, as it costs time and the sizes meet their targets.

## Measurements

`tessera-lab measure delta-codec` makes chains of 24 files of 16 MiB. `lab_data::TrainingRun` keeps each weight in fp32, gives it a step with momentum, and rounds it to bf16. The study fitted its steps to the real model.
A file whose delta is over 0.6 of its size alone becomes a keyframe, and the newest two stay plain. Tables and checksums are not counted.

| Chain | Without deltas | The second file | The chain | Encoding; decoding, GB/s |
|---|---|---|---|---|
| RL, one step apart | 0.672 | 0.006 | **0.106** (target 0.15) | 1.5; 4.8 |
| RL, 50 steps apart | 0.672 | 0.055 | 0.184 | 0.95; 2.6 |
| Fine-tuning, 100 apart | 0.672 | 0.294 | **0.444** (target 0.48) | **0.54; 1.2** |
| Pre-training, 100 apart | 0.672 | 0.495 | 0.672 | 0.36; 0.78 |

The speeds are of one run, at high priority on a busy AMD EPYC without AVX-512 VBMI2, so the prefix coder ran its SSSE3 kernels. **Dense deltas miss the targets of 1 and 2 GB/s there.**
Three runs of the release build on a quiet machine of that kind agreed: 1.5 to 1.7 and 4.8 to 5.5 for RL, and 0.53 to 0.55 and 1.2 to 1.3 for fine-tuning.
We have not profiled them. The likely cause is the prefix coder, whose time grows with the bits in a symbol.

The rule for keyframes leaves pre-training alone, although a delta would save a quarter. That is meant: its reads would fetch 1.7 times the bytes.

**A wrong turn.** The first timing was ten times slower, because that build had no link-time optimisation at all, and the loops' small functions were not inlined across its units.
