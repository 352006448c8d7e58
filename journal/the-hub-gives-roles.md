# Until the hub is off, it gives its users' roles

## The problem

`org remove` recorded a limit under a name, while the legacy hub went on giving the role. So Tessera had to recognise that user behind every credential and every name.
Each fix did so in one more way: the hub's id, a token's former name, dates on limits, a search of a form's body, a `whoami` for each cookie, and a comparison of each newcomer with every limited member.
That comparison scanned 4,096 partitions for each new token, and [doubled the benchmark's processor time](cost-of-fixes.md#from-02-to-03), from 755 to 1,457 s. Three holes were still open.

## Options

| | |
|---|---|
| Index the limits by organisation | It ends the scan, and none of the holes. |
| Remove the member on the hub, with the operator's token | The protocol has no such route. |
| Ask the hub for its list of members | Not every hub has one, and an absence from it may only mean that it is private. |
| **Refuse until the user's own tokens show that the hub agrees** | Chosen. Nothing is recorded against the name, so nothing can escape it. |

A token shows a removal by `whoami`. It shows a reader's role if `whoami` states it, or if the token writes elsewhere and is refused there. A read-only token shows nothing, since it is refused whatever the role.

Our first idea was to succeed when no token can be asked. But that is the open case itself: a member who has never shown a token. So the command fails, and `--done-on-the-hub` is the way out. It never overrules a hub that answers.

We also meant to keep recording the limit after the hub had agreed, against a false answer. But a member whom the hub took back would then be in by cookie and out by token.
And a recorded limit could no longer be told from one that the hub lacks.

## Limits that 0.3 recorded

To delete the tracking would have given those members their roles back at the upgrade, by a cookie or a rename.

| | |
|---|---|
| Name them in the log and in `verify` | A warning, while the right is in use. |
| Keep the old code for such stores | It keeps its holes too. |
| Refuse the upgrade | The old release has no way to settle a limit. |
| **Fail closed in that organisation, until the command is repeated** | Chosen. Cookies and passwords are kept out, new members are doubted, and a known token or id still takes its limit to a new name. The id is the one that is kept for each name anyway. |

It needs no new record, since any limit that exists while the hub is on is unsettled. Their number only falls, so a node scans for them once, or twice if the format level rises meanwhile, and then reads only those that it found.

One case stays as it was in 0.3. Until the limit is settled, a member whose id is not known, and who takes a new name and shows a new token before any old one has reported that name, has the hub's role in the repositories that have not switched.
There the hub decides, and to refuse would stop every honest newcomer too.

## Result

The benchmark has not been run again. The trial build without that scan took 755 s.
