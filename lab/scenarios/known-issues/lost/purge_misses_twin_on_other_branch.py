"""saved: a purge takes a file from a branch that has its bytes only inline, if `main` has that same inline file and the large file too.

It ought to be refused with a 409. The control shows that it is, in a repository of few files."""
T = ADMIN; node = Node(None); text = b'{"vocab": ["a", "b"]}\n' * 500
def survives(repo, others):
    node.create(repo, T); node.commit(repo, inline={"a.json": text} | {f"m/{i}.txt": b"%d" % i for i in range(others)}, tok=T)
    node.branch(repo, "side", tok=T); node.commit(repo, {"z.json": text}, tok=T)
    call("POST", node.api(repo) + "/lfs-files/batch", {"deletions": {"sha": [sha(text)]}}, T)
    return node.get(repo, "a.json", "side", T) == (200, text)
assert survives("ada/few", 0), "the control failed"
kept = survives("ada/many", 900)
verdict(kept, f"the side branch kept its inline file: {kept}")
