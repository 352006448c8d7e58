# Two machines that pulled into one folder named an unfinished file

**Found by.** A test of our client, on `673b733c`.

**How it showed.** On a mount like sshfs, the first pull said "Pulled and verified" of a file of zeros. It was the second machine's partial file.

**Cause.** Each pull replaced the partial file with its own under the same name, and told whose it was by inode numbers. Such a mount gives those out by name.

**Fix.** On any disk that is not of a known local kind, a pull writes under a random name, syncs that file and renames it. No name is ever used twice, so nothing has to be told apart. The list of trusted kinds replaces a list of shared ones, which lacked GPFS, CephFS and 9p.
A small file beside it lists those names, so that a later pull can copy the fullest and resume without reading a large folder. Its lock still keeps one machine's pulls from fetching a file twice. Nothing rests on either.

**Test.** `on_a_shared_disk_each_pull_names_only_what_it_wrote` and `on_a_shared_disk_a_pull_takes_over_from_an_idle_one_and_leaves_nothing_behind`.

**Leftovers.** Never touching another pull's file would leave up to 200 GB behind after each interruption. So a pull that has finished removes the partial files that did not change while it ran. If one's pull was only stalled, it finds its file gone, and verifies the finished one.

**Cost.** A partial file that 0.4 left on a shared disk is not resumed, and must be deleted by hand.
