# Kind: wrong answer (minor). Ada's commit of `a` and `b` has `rebase`. Since its parent, one commit has changed `b` and another has put it back. Hers lands, and overwrites that revert.
# The same commit with its two lines in the other order gets the 412. A `keptFile` that was changed and put back is overlooked in the same way.
# Promise: P78, "with `rebase` it lands only if no commit since its parent changed its paths or its kept files"; hub-api.md, "Conditional commits".
# Cause: Rebase::check (crates/catalog/src/rebase.rs) compares all paths only at the base and the head, and follows just the first changed path through the commits between.
# That looks deliberate, so the document may be what is wrong. CONTROL=1: `b` comes first.
CONTROL, T = bool(os.environ.get("CONTROL")), ADMIN
n = Node(); assert n.create("ada/m", T) == 200; base = n.commit("ada/m", inline={"a": b"1", "b": b"1"}, tok=T)
n.commit("ada/m", inline={"b": b"2"}, tok=T); n.commit("ada/m", inline={"b": b"1"}, tok=T)
lines = [("header", {"summary": "hers", "parentCommit": base, "rebase": True})] + [("file", {"path": p, "encoding": "base64", "content": "Mg=="}) for p in ("ba" if CONTROL else "ab")]
status = call("POST", n.api("ada/m") + "/commit/main", "\n".join(json.dumps({"key": k, "value": v}) for k, v in lines).encode(), T, {"Content-Type": "application/x-ndjson"})[0]
verdict(status == 412, f"two commits since the parent changed `b`; the rebased commit got {status}, and `b` is {n.get('ada/m', 'b', tok=T)[1]}")
