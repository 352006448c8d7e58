# Three costs that grew with a history or an estate

A stress test of 0.3 found each of these.

## A sorted or searched listing

One anonymous request for the ten newest models read all of them: 1,147 pages of the legacy hub with 400,000 repositories, and then a 413.

| Option | Why or why not |
|---|---|
| An index by date | Every commit would write to a second partition, which no transaction spans, and it would not cover unswitched repositories. |
| Pass the question on to the legacy hub | Its dates are stale for switched repositories, and it is turned off in the end. |
| Answer from a cached list | It would show a repository for minutes after it was hidden or deleted. |
| **A cached list that only names owners** | Chosen (`hub/src/directory.rs`). |

The list says whose repositories probably come first. Those owners, and the caller, are then listed afresh with the caller's rights, by the same code as any listing. So nothing stale is ever shown, and no rule of rights is written twice.
What can be stale is an omission: another account's new repository may be missing for a millisecond for each repository in the store, which is seven minutes with 400,000.
Up to 2,000 repositories, nothing is taken from the list.

The price is that a gateway which gets such requests holds all names in memory, and reads them again at that interval. The request that finds the list expired waits for it.
A page costs one listing for each owner on it, so a page of 1,000 is dearer than a page of an unsorted listing.

## A resume by `curl -C -`

A gateway must know that the path never held other bytes, and looked at every commit again after each push. It now stops at a commit whose answer it knows.

Stopping there at once would be wrong after a merge, since the log lists the merged commits among the older ones. So it stops only if the commits that are left are as many as that commit's own history has.
This assumes that a log lists no commit before its descendants. The first resume at each gateway still reads the whole history.

## A rename

It copied the whole history behind its fence, where downloads wait. The large tables are now copied before the fence. Behind it they are read again beside the copy, and only what differs is written.
That is still linear, in pages read and no longer in synced commits. To make it flat, reads would have to pass the fence while the heir is pending. That looks sound, but changes `rename.pml` and every reader of the fence.
