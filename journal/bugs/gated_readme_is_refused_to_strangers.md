# A gated repository's README is refused to strangers (open)

**How it showed.** The legacy hub shows it to everyone. Before the switch, a gateway redirects a stranger to a URL that gets a 403. 0.2 served it.

**Found by.** An attack on a recent fix.

**Cause.** [A URL now ends with its holder's right](../urls-end-with-their-token.md) to read the whole repository, which a stranger never had.

**Fix.** None was tried. Left to try: ask the hub for such a file without a token, and bind its URL only to the repository's not being private.

**Test.** The script of this name, in `lab/scenarios/known-issues/`.

**Cost.** None.
