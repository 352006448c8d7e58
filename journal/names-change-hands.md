# When a name changes hands before the switch

Renaming `staging` to `prod` is ordinary use. Three things were filed under a name, and so passed to its next holder: waivers, orders, and the visibility by which a forwarded file's URL is judged. No time was measured for this page.

## Waivers

| Option | Outcome |
|---|---|
| Keep them under the name, with a list of ids, as `denied` had | Safe, but the waiver does not follow its repository. Kept for the reasons that are about a name (`denied`, `not-found`, `shadowed`), and below format level five. |
| Pass the id at each of some forty places that judge an obstacle | Not built. Several have only a name. |
| File them under the id, and look the name's id up in one place | Chosen. After a rename or a deletion in Tessera the name's record no longer has the id, so the record of the migration's progress gives it. |

An earlier release's waiver has no id. It still counts, unless the repository has yet to switch and another has had its name.

## Orders

`start --repository` can name thousands of repositories, so to ask the hub for each id would be slow, and every job looks its goal up by name. Instead the orders are amended when a name gets its record.
An amendment only ever holds a switch back, so a wrong one costs a command. It goes by a node's view of the orders, which can be two seconds old.
An order for an account covers whatever that account has, and so is not carried.

## URLs

The hub's `resolve` does not say which repository answered.

| Option | Outcome |
|---|---|
| Ask for each public file without a token first | Built earlier, and undone: it held reads on a hub that limits strangers. |
| Compare the `_id` for every read | It doubles the requests to a hub that is at its limit. |
| Compare it at most every few seconds | It leaves those seconds open after a swap. |
| Compare it once for each commit or file | Chosen. A commit's id fixes the content, so content that was public under this id is public whoever has the name. |

Only two cases need the comparison: a token in a public record, and a stranger in a private one. A read repeats it after `--legacy-token-lifetime`, so that a direct hiding is noticed. At first that read waited for it, which took a resolve from 14 to 24 ms in the simulation. Now only the first read of a commit waits.
If the hub does not answer it within three seconds, the read goes on with a URL that ends with its token.
