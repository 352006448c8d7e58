# Checking own disks from outside

## The problem

With packs on our own disks, a loss is our fault alone. Torture and the recorder knew only Ceph, whose repair they never had to judge. They needed faults that go right up to the promise, which is any two disks, and never past it.
A test that sometimes destroys three copies fails by chance, and teaches people to ignore it.

## The choices

| Question | Options | Choice, and why |
|---|---|---|
| When may the next disk be lost? | After a fixed wait; after counting copies on the disks; or when the store says so. | When `tessera disks list` says so. That is what an operator relies on, so a false "repaired" becomes a lost file. The recorder also counts the copies of twelve files on the disks, so that it sees a false word at once. |
| What about damage that the store cannot know of, such as a short rollback? | Wait for a scrub after each; or keep all of it on one disk. | One disk, which is then one of any two that are lost. A wait would test only the scrub. This way a repair runs with an unsound source. |
| What does a struck disk server excuse? | What a Ceph daemon does, which is any upload or download; or nothing. | Nothing, since every volume has two more holders and a write can take another volume. Two servers excuse writes, and never a download. |
| How often do disks prove their age? | Every 2 s, or every minute as by default. | The seed decides. With 2 s a rollback is noticed, and with a minute it is mostly not, and these are different paths. |

The strict excuse found the one real fault of the first run: [one server with a wrong key failed uploads everywhere](bugs/one_wrong_disk_key_stops_uploads.md). Under Ceph's rule that run would have passed.

## What was found

No run lost a file or gave wrong bytes. [The runs are listed](fault-runs.md#own-disks-git-and-the-rights-after-a-switch).

| Finding | By | State |
|---|---|---|
| One disk server with a wrong key failed uploads. | Torture | Fixed |
| A node with a wrong key waited for ever, and said only that the logs had no disks. | The log of the act `locks` | Fixed |
| `disks give-up` could not be repeated after a lost answer. | Torture | Fixed |
| With three of the logs' disks lost, the guide said to run `check`, which then waited in silence. | Following the guide | The guide now names the step before it. |
| A disk server joins a fresh copy of the metadata, and the original then refuses its disk. | A script | [Fixed](own-disks-holes.md) for a file |
| If disk servers are not restarted in a restore, uploads hang until their next mark. | The act `restores` | [Fixed](own-disks-holes.md) |

## Wrong guesses

- **That stopping the nodes stops all writes.** The act `mistakes` copied etcd's disks with the disk servers running. Their next marks were acknowledged writes that the copy lacked, so they rightly stopped the group when it was put back.
- **That ports from 7200 were free.** A laboratory cluster takes a block of 800 at random, and one block begins there. Two older acts had one chance in twenty of a collision.

## Not checked

- A live clone of etcd beside its original. Only a copy of SQLite's file was tried, and etcd groups that went back in time.
- Several disks on one machine under load. Scenarios cover that without load. [Later runs](fault-runs.md#zones-moves-between-s3-and-disks-and-teams-on-git) had zones, TLS, hanging disks, and disks beside S3.
- Whether these checks catch a bug that is planted in the disks' code. Only wrong answers were planted, in the records.
