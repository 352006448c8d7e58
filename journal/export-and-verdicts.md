# What an export may write, and what a verdict is worth

Nineteen bugs of export, `verify` and git's twins had one cause: each part guessed what another had done. The export guessed from git's refs what Tessera owns. `verify` guessed from today's refs what an export had written. Git guessed from a verdict that no true objects were left on the hub.

## Export asks the gateway

Git's protocol cannot say whether a repository has switched, whose account its owner is, which names it hides, or which large files a commit has. Two routes now do: `GET API/export` and `POST API/export/large-files`.

| Option | Why not |
|---|---|
| Add fields to the Hub's own routes | Before the switch their answers are the legacy hub's, and gateways cache them. |
| Ask the admin API | Owners export too, and they cannot reach it. |
| Let a worker export | It would have to store the other server's token. |

An export makes about five more small requests for each repository. That was counted, not timed.
