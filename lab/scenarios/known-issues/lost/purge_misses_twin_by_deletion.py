"""A purge "gets a 409, and deletes nothing, if a branch has an object's bytes only as an inline file". A branch has them both inline and as a large file, so the search
finds nothing to spare. While its answer is on its way, the legacy hub makes a commit that deletes the large file, and a reader finds only the inline one. The hub's answer to
that commit is slower than the purge, which succeeds, and takes the file. With CONTROL=1 the commit is acknowledged before the purge goes on."""
hub = Legacy(); proxy = Proxy(hub.url); text = b"a small file\n" * 100; hub.create("ada/m"); hub.commit("ada/m", {"large": text}, {"config.json": text})
node = Node(proxy.url); node.get("ada/m", "config.json"); held, go_on, landed, purged = (threading.Event() for _ in range(4)); answer = []
def hook(method, target, forward):
    if "/refs" in target and not held.is_set(): reply = forward(); held.set(); go_on.wait(20); return reply
    if target.endswith("/commit/main"): reply = forward(); landed.set(); purged.wait(20); return reply
purge = threading.Thread(target=lambda: answer.append(call("POST", node.api("ada/m") + "/lfs-files/batch", {"deletions": {"sha": [sha(text)]}}, "ada")[0]))
tidy = threading.Thread(target=lambda: node.commit("ada/m", delete=["large"]))
proxy.hook = hook; purge.start(); assert held.wait(20); tidy.start(); assert landed.wait(20)
if os.environ.get("CONTROL"): purged.set(); tidy.join()
assert node.get("ada/m", "large")[0] == 404 and node.get("ada/m", "config.json") == (200, text)
go_on.set(); purge.join(); purged.set(); tidy.join(); status, got = node.get("ada/m", "config.json")
verdict(got == text, f"the purge got {answer[0]}, and the inline file reads {status}")
