# Quotas without a hot record, and an audit log that cannot be misled

## Quotas

One account could fill the store. But one honest account holds 6 PB in many repositories and pushes all the time, and no transaction
spans partitions, so an exact total is not to be had cheaply.

| Option | Why not |
|---|---|
| Charge the bytes that deduplication leaves. | They belong to no one account, and the figure would tell a user what other tenants hold. |
| One total for each account, written with each root. | It is a second commit for every file, all on one record, and it drifts whenever a node dies between the two. |
| One total for each repository, in the root's transaction. | Files that arrive together would conflict, and every check would read all of an account's repositories. |
| Count each account's roots every minute. | A count is one scan in each partition, and etcd has 4,096 by default. |
| **An estimate that only grows, and a count before any refusal.** | Chosen. |

A repository's id begins with a hash of its account, so an account's roots lie together in each partition, and can be counted with no new
index. An account without a quota costs one read on each gateway every five seconds while it uploads. With a quota, its record is written
at most about 10,000 times while the quota fills: once for every 600 GB, if the quota is 6 PB. The check is where every root is made, so no route can
miss it, and it leaves out migration's imports. The earlier checks only spare the client from sending bytes in vain.

The status is 403 and not 507, because some versions of `hf_xet` retry any 5xx and then sleep for hours.

## An allowance for history

Commits, tags and trees lie in the metadata store, and count against nothing. One push of 200 empty commits took 54 MB there, under a quota of 1 MB. None of these options was timed.

| Option | Verdict |
|---|---|
| Add their bytes to the account's use. | A quota of 500 GB would still allow sixty etcd groups. |
| Add them with a large weight. | Every figure of use would change at the upgrade, and no longer be the sum of the files. |
| Count commits. | One can take 200 bytes or 16 MB. |
| An allowance of their own: 256 MiB, and a ten-thousandth of the quota. | Chosen, at the second try. Under a small quota it now begins at 32 MiB. |

It used the files' estimate and count. A request's transactions were added up as they were sent, and the history was counted when that sum reached the allowance. It stopped long messages, tags and large trees, by the API and by git.

**The first try broke two promises, and was taken out,** as an independent test showed. Deleting is never refused (P46), and an account that is over its quota can still commit files that it has (P102).
With the allowance used up, a commit that only deleted a file got a 403, and so did a squash and a push that only deleted a ref. A deleted repository freed nothing until its grace had ended.

The last three could be mended. But a deletion of a file is a commit, and so is a new path for a file that the account has. While both are never refused, nothing bounds the number of commits.
So the promise is narrower now: over this allowance, an account cannot add paths. [What passes, and why that is bounded](bugs/one_account_fills_etcd_for_everybody.md).

## The audit log

A layer around the gateway parsed each body a second time, and kept its first 64 KiB. Padding pushed the subject out, and a body that the
handler accepted but that layer did not, such as an array in place of an object, left no subject at all. It also ran before anyone's rights
were checked: 2,000 refused requests added 246 MiB. Our tests sent only the bodies that real clients send.

A better second parser would only have moved the difference. Now the handler states the subject from the values that it acts on, once the
caller is known to have the right to write. A long purge gets several entries, so that decoys cannot push a file out. If the action is then
refused, its entries are removed, and only the node's log keeps them.
