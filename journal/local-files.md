# The client and the user's disk

## The problem

A review ran the client in a folder like a trainer's own, and it reported success for things that were false.

- With `latest -> step-100` in the folder, `pull` wrote `latest/model.bin` and `step-100/model.bin` to one file,
  and said "Pulled and verified". A link in the place of a partial file had a file outside the folder overwritten.
- Partial files were named after the first 230 bytes of their target, so two long names shared one.
- `push` committed the first 20 MiB of a 40 MiB checkpoint. It checked the file when it had read it, and the
  trainer went on writing while the packs were being sent.
- `push` said "Up to date" of a small text file whose only copy on the hub was damaged.

Our tests missed all this because they attacked the network and trusted the disk. Every pull went to a folder that the
test had made, with nothing else in it. Each check was also true when it was made. The mistake was to make it about
one file at one moment, and then to announce it about all the files at the end.

## Pulling

| Option | Why not, or why |
|---|---|
| Follow links to folders, and refuse only if two paths of this pull meet | `pull latest` names one path, and would still overwrite `step-100`. |
| Replace a link to a folder by a real folder, as git does | The user may have linked it to a larger disk on purpose, and would find the small one full. |
| **Refuse to write through a link to a folder** | Chosen. Nothing is lost, and the message names the link. Files that are right already need no write, so such a folder can still be verified. |
| Refuse any two paths that differ only in case | That would refuse them on Linux too, and would still miss disks that treat two spellings of `é` as one. |
| **Ask the disk** | Chosen. Before a rename, we look at whether the name already leads to a file that was verified for another path. |
| Keep all partial files in one hidden folder | A rename out of it fails where a subfolder is another mount, and a repository can hold that folder's name too. |
| Refuse committed names that end in `.tessera-partial` | Other clients upload such leftovers with the rest of a folder, and the repository could then not be pulled. |
| **Choose partial names that nothing else in the commit has** | Chosen. The usual name stays, so a download that version 0.1 began still resumes, unless its name is long or not ASCII. |

Those rules cover the cases that we thought of. For the rest, the pull records each file's inode, size and times when
it verifies the file, compares them at its end, and pulls again whatever differs. That costs one `stat` for each file.
It is what mends `best.bin -> last.bin`, which is right when it is checked and wrong once `last.bin` has been replaced.

## Pushing

The check that no file has changed moved from the end of reading to just before the commit, and covers all files, so a
commit shows the folder at one moment. It now includes the inode and its change time, which a program cannot set back.

That does not catch a writer that pauses for the whole push. Waiting for a quiet period would slow every push, and
no period is long enough. A lease (`F_SETLEASE`) asks the kernel directly, but needs unsafe code and a signal handler.
We read `/proc` instead, and refuse a large file that is open for writing. Small files are exempt, since logs stay open
for days. A writer on another machine cannot be seen by any of these means.

To heal a small file, the client could have downloaded each unchanged one to compare it. That costs a request for each
file, and a gateway's cache would hide the damage. Instead the hub reads such a file back when it is announced, as it
already did for large ones, and leaves its `oid` out of the answer if it is damaged. huggingface_hub skips a file only
when that `oid` matches, so the same answer serves it too.

## Found on the way

- The URL library drops tabs and line breaks from a path, so a request for the folder `a<TAB>b` asked for `ab`.
- A push compared its files with whatever the branch's name meant. On a hub where a tag hides a branch, it said
  "Up to date" if the tag had them. It now asks for `refs/heads/NAME` first.
- A `Link` header that came second, or held a byte outside ASCII, was taken for the end of a listing. The pull would
  have left out the later pages and succeeded.
