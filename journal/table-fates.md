# Each table names its fate

## The problem

A repository has about 90 tables. A rename, an undelete, a duplicate and the collector each had a handwritten list of those that they copy or clear, in five files.
A new table had to be added to up to four of them, and nothing noticed an omission. The undelete lacked four tables, which [let a purge take current weights](bugs/purge_after_an_undelete_takes_the_current_weights.md).

## The options

| Option | Verdict |
|---|---|
| Add the four tables to the list | It leaves the next table to chance. |
| A test that compares the lists with the declared tables | It needs a sixth list, of the exceptions. |
| Copy every table, unless it opts out | A forgotten lease or fence would be copied, which is as silent and no safer. |
| **`table!` takes no repository's table without a fate** | Chosen. The compiler asks the question, beside the record that it is about. |
| One log of events under an id that survives renames | It would end the copying, but is a redesign of prunes, resumes and restores. |

## The fates

`Copied` goes into all three, `Moved` into a rename and an undelete, and `Left` into none. Refs, commits, trees, roots and git's objects are `Rebuilt`: their order is what keeps a copy whole, so it stays written out.
All four are cleared with their incarnation. `Unmanaged` is for what must outlive it, such as `retired`, and for the tables of buckets and of migration's jobs, which have their own ends.

The copy no longer knows a record's type. It checks the checksum, and stores the same bytes under the new key's checksum, so it also keeps fields that this release does not know.

## Cost

An undelete scans four more tables. Clearing scans as many as before.
