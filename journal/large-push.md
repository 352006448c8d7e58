# A push of 12 GB

**The target:** a Xet push of 12 GB to the local cluster, and one of the next checkpoint with 15% new, each take at most 1.5 times the
slowest step that cannot be avoided. That is Ceph's writes for the first, and one core's SHA-256 for the next. **Both miss it.**

`tessera-lab measure large-push --clients xet` divides a push in two. First the client cuts the file and sends its packs. Then the node reads the
whole file back to check its SHA-256, which it cannot begin sooner, because only the shard gives the order of the chunks.

| Seconds, one run each | First: sending | checking | over the slowest step | Next: sending | checking | over the slowest step |
|---|---|---|---|---|---|---|
| 4 packs at once, and a download's read-ahead | 68.7 | 20.6 | 2.36 | 29.0 | 19.8 | 6.4 |
| 12 packs at once, and 64 MiB of read-ahead | 72.8 | 12.0 | 1.81 | 26.2 | 11.0 | 4.8 |

SHA-256 alone takes 7.7 s. Ceph's writes alone would have taken 38 s in the first run and 47 s in the second, so the disk varied.

- **The check waited for round trips.** A download's read-ahead starts at 6 MiB, to spare other people's short reads. The check of a
  file of 1 GiB or more now has the second row's 64 MiB, which was measured through the setting. On a slow link that delays short reads while it lasts.
- **More packs at once gained nothing,** though we had blamed that limit. It stays at four.
- **The stock client alone needs more than the target** for the next checkpoint: it used 35 to 38 s of processor time, and sent its shard after 26 to 29 s.
