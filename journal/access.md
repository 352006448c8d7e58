# Access: who may read a byte

## The problem

Deduplication puts different tenants' chunks in one pack, and both protocols let a client name
content by its hash. Hashes are not secrets: they sit in lock files, logs and pointer files. Half of
the requests carry no token at all, because clients drop it on a redirect or never send it.

## The rules

1. Rights attach to repositories and to nothing else. `Caller::may_read` and `may_write` are the
   whole policy, and every operation goes through `crates/hub/src/access.rs`.
2. A hash is looked up only within a repository that the caller has been admitted to. So "already
   exists" is never said across repositories: the bytes are sent again, and deduplicated on arrival.
3. A Xet client may name only chunks that its token sent, or was offered from a file it may read.
4. What cannot carry a token carries a signature, for one purpose and one incarnation.

## Choices

**What dies with a token.** Upload URLs and chunk-API passes hold the token's id, and its rights are
checked again at each use. Download URLs do not. Clients never renew one, and a 403 on it is fatal,
so rotating a token would break every download in progress. They end when they expire or when their
file is deleted.

**A token's id is the start of its hash.** One record then serves both the request that shows the
token and the pass that only names it, and an adopted legacy token needs nothing extra.

**Tokens are cached for two seconds.** Without that, the one read of a resolve becomes three, in
up to three partitions that must all answer. Unknown tokens are not cached, so a new one works at once.

**A dead token counts as no token.** Refusing it would be clearer, but on a 401 `huggingface_hub`
returns whatever older version it has cached. With a forgotten token in a home directory, a public
file would be stale for ever, and silently.

**Signatures are keyed BLAKE3, not Ed25519.** Public keys would let a node verify without being able
to sign, but every node that verifies also signs.

**A listing's cursor is the last name shown.** The last name read would bound the work for each
page, and would give away the names of private repositories one by one.

## Attacking it

`lab/scenarios/tests/store/attacks.rs` plays someone with a valid account who knows every hash of a
private file, down to its owner's whole shard. To see that these tests can fail, I removed defences
and ran them again: the check of single chunks in a grant, the purpose in a signature, the second
look at a pass's rights, and the limit on one account's memory. Each removal failed a test.

No attack read a private byte. Two found something else.

**One account could stop everyone's uploads.** An upload reserves its memory before it reads its
body, from one queue. By the default settings, 76 PUTs that send nothing hold all of it, for five
minutes at a time. Ending slow uploads sooner would only make the attacker reconnect, and would hurt
honest users on slow links. Equal shares would waste most of a node that one large account is using.
Now no account gets the last eighth (`tessera_runtime::Pool`), and one that is over its limit waits
in a queue of its own. Shards and large commits are admitted in the same way.

**A revision of `..` and a tab climbed a level in the legacy hub's URL**, under the operator's
token. The client of that hub refused `..`, but the URL library drops tabs first and resolves dots
afterwards. I expected this to reach other people's repositories, and my attempts to climb that far
failed. But it did turn one route into another, so such revisions are now refused.

## What remains open

- There are no rate limits. [Quotas](quotas.md) came later, and [SECURITY.md](../SECURITY.md) lists all that is open.
- An upload of bytes that someone else has stored finishes sooner, which tells a patient attacker
  that those bytes exist. It is the price of deduplicating across tenants.
- A grant ends with its token, and when its holder leaves an organisation. Offers used to be grants too, and so
  outlived a purge. They are now [excerpts](excerpts.md), which do not.
- While a legacy hub lives, its names are ours. Whoever registers a name there has that name's
  rights here, so a user made only in Tessera should be reserved on the legacy hub too.
