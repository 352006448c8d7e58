# `upload_large_folder` made its commit twice, and undid a later one (open)

**How it showed.** Its commit landed, the reply was lost, and a correction of that file was acknowledged. The library's retry put the older version back.

**Found by.** A tester of the clients.

**Cause.** [The guard against retries](retried_folder_upload_undoes_commit.md) takes releases up to 1.8 never to send a commit again. This call does, and it goes on after a 412.

**What was tried.** Since no refusal ends its tries, 58099d22 answered such a retry with the first try's success. It knew the retry by its title, and by a commit with all its files that was newer than
the cookie of its preupload. That worked with 1.8 and 1.23, but not with 0.36, whose threads do not share their cookies.

It was undone, because a wrong guess drops a write, and an attack found two. The cookie is too old if a stale replica of the legacy hub named the head, or if the process had committed exactly 256 files before.
An upload that was meant to bring older files back was then told of success, and never made. The open bug needs a lost reply and a commit in between, and leaves both versions in the history.

**Test.** `known-issues/wrong/large_folder_retry_undoes_commit.py`, which is expected to fail.

**Cost.** None.
