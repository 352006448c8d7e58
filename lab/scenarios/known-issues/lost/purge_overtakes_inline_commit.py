"""An inline commit of once-purged bytes is held on its way to the legacy hub. The repository switches, and the bytes are purged again.
No branch has them in LFS. In the order commit, purge the purge gets a 409. In the order purge, commit the file is back.
So the acknowledged file must read in either order."""
hub = Legacy(); text = b'{"vocab": ["a", "b"]}\n' * 500; repo = "ada/m"
hub.create(repo); hub.commit(repo, {"old.json": text}); hub.commit(repo, inline={"x": b"x"}, delete=["old.json"])
proxy = Proxy(hub.url); node = Node(proxy.url); node.purge(repo, text)
reached, go, out = threading.Event(), threading.Event(), []
def hook(method, target, forward):
    if method == "POST" and "/commit/" in target: reached.set(); go.wait(60)
proxy.hook = hook
def commit():
    try: out.append(node.commit(repo, inline={"new.json": text, "other": b"other"}))
    except AssertionError as e: out.append(e)
t = threading.Thread(target=commit); t.start(); assert reached.wait(20)
assert node.migrate() == 0
purge = lambda: call("POST", node.api(repo) + "/lfs-files/batch", {"deletions": {"sha": [sha(text)]}}, "ada")[0]
purged = purge(); between = node.get(repo, "other")[0]; go.set(); t.join()
got = node.get(repo, "new.json"); say(got[0], got[1][:200]); node.cli("check"); node.cli("migrate", "verify")
verdict(not isinstance(out[0], str) or got == (200, text), f"purge {purged}, commit's other file then {between}, commit {out[0]}, its inline file {got[0]}, other {node.get(repo, 'other')[0]}")
