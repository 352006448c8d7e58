# Tokens are tried after a switch

## The problem

[Every token is tried on every repository](bugs/hidden_token_limit_lost_at_switch.md) of its owners, and that was done before each switch. A worker read all of the owner's tokens and their ceilings,
asked the hub about each, read them again before the seal, and again under it. Three kinds of sleep let gateways forget a token's earlier record. A study of 0ec98d25 counted
1,400 reads and about 500 requests to the hub for each switch of the main job, and 4 to 8% of etcd's work. An account with many members switched as slowly as its tokens could be tried.

## Options

| Option | Verdict |
|---|---|
| Number each owner's switches, and keep in each token's record the number up to which it has been tried. The study proposed and modelled this. | Not built. Each sweep would write every token's record: 500 commits where there were none. Switches of one owner would also contend for the counter. |
| The same, with the swept number in the owner's record. | Not built. One commit for each sweep, but a private pull at a new gateway would read that record, and then the token's again, for ever. That is two more trips. |
| **A mark in the repository's own record,** set by the switch's commit and removed by a sweep. | Chosen. Every request reads that record anyway, and the mark's removal shares the commit that ends the job. |

The rule is the old one, with "the mark goes" in the place of "it switches". While the mark stands, a legacy token needs the hub's yes, as it did before the switch.
A due token has just asked that very question, so its answer is used again.

What became simpler is the race with a token that gains rights. A sweep reads the tokens after the switch, and a gain reads the catalog after its own write, so one reading is enough.
The second and third looks, the trials under a seal and their timeout went. One sleep replaces three, and holds up nobody: a mark stays for two seconds after a worker first saw a record that allows less than writing.

**A sweep reads no record of a token that the hub lets write,** since no record could allow more. The owner's list has the encrypted text, so most tokens cost a five-hundredth of a scan. A flag in that list says
which tokens are worth asking about first, and sweeps correct it. That is why a sweep is for one repository, and not for one owner as the study proposed: there was nothing left to share.
With up to 32 tokens the switch's own job makes it. With more it is a job with slots of its own.

**A limit that a sweep finds keeps the mark,** and shows as `unknown-rights` until the operator decides. So `wait` and `verify` fail as they did, and other tokens depend on the hub as they did.

## What it gave

`tessera-lab measure many-tokens`, in the simulation. The repository's owner has a tenth of the tokens. A call is one read, scan or commit of the metadata, or one request to a cell or the hub.

| Tokens | Calls up to the switch | Of a private resolve at a new gateway | Of a new token's, with its examination | The sweep's trials | Its reads of tokens |
|---|---|---|---|---|---|
| 1,000 | 78 | 9 | 49 | 101 | 3 |
| 10,000 | 78 | 9 | 49 | 1,001 | 5 |
| 1,000,000 | 78 | 9 | 49 | 100,001 | 203 |

The trials themselves remain: one request to the hub for each token and repository. That is the promise.

Three smaller changes:

- **A switch still reads the tokens that are known to be limited,** since they block it. It now stops at the fifth that would lose a right, and forgets one whose scope has been stated.
  One that loses nothing, such as a reader's in a public repository, is still read each time.
- **Only the node that has examined a token makes its late trials at once.** Each gateway that saw the token used to begin a round of its own, over all of its owners' repositories. Others now do so only for a request
  that needs it, or once the token is due. This was not measured.
- **The lap that looks for revocations streams the tokens.** It loaded two whole tables. It now holds at most 50,000 texts, and reads any other as it comes to it. Its two scans now ask all members,
  because the one-member scan cannot be streamed. It still asks about at most 320 tokens a second, so a lap of a million takes 52 minutes, by arithmetic.

## The price

- A token with a hidden limit loses its rights in the repository whose sweep finds that. It used to keep them while the switch was blocked. Limits that are known, or that a rehearsal finds, still block the switch.
- While the hub is down, legacy tokens get a 503 in repositories that have switched and are not swept. Before, those would not have switched.
- Switches wait for format level five, since an older node would not heed the mark.

## Wrong guesses

- **That the lists of untried repositories could go too.** A token that cannot be decrypted, or a repository in which nobody may write, would keep the mark for ever, and lock every token out once the hub is off. So the sweep still names such a repository in that token's record.
- **That a new token's requests need never wait for its other trials.** A limit found anywhere ends its rights in what was made in Tessera, where the hub cannot be asked. Letting it in earlier would give it a right. So creations, listings and those repositories still wait.
- **That a sweep could skip a token with no record,** since it has no rights yet. A test then failed once: its token had been stored but not yet examined when `wait` returned, and the hub's `whoami` began to refuse everybody.
  A token that is only stored is now listed so that a sweep examines it. `a_sweep_examines_a_token_that_its_gateway_has_only_stored` holds that point with a gate.

The model is `models/lazy_rights.pml`, with nine planted bugs.
