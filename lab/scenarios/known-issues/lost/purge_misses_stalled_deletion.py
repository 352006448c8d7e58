"""A purge "gets a 409, and deletes nothing, if a branch has an object's bytes only as an inline file". A branch has them both inline and as a large file, and a commit that deletes
the large file stalls on its way to the legacy hub. The purge waits ten seconds for it, and searches again. Just then the commit lands, and a reader finds only the inline file.
The hub's answer to that commit is slower than the purge, which succeeds, and takes the file."""
hub = Legacy(); proxy = Proxy(hub.url); text = b"a small file\n" * 100; hub.create("ada/m"); hub.commit("ada/m", {"large": text}, {"config.json": text})
node = Node(proxy.url); node.get("ada/m", "config.json"); sent, searched, landed, was_read, purged = (threading.Event() for _ in range(5)); answer, lists = [], []
def hook(method, target, forward):
    if target.endswith("/commit/main"): sent.set(); searched.wait(60); reply = forward(); landed.set(); purged.wait(60); return reply
    if "/refs" in target and sent.is_set() and not searched.is_set():
        reply = forward(); lists.append(target)  # The purge searches, records where the branches stand, and searches again.
        if len(lists) == 3: searched.set(); was_read.wait(60)
        return reply
purge = threading.Thread(target=lambda: answer.append(call("POST", node.api("ada/m") + "/lfs-files/batch", {"deletions": {"sha": [sha(text)]}}, "ada")[0]))
tidy = threading.Thread(target=lambda: node.commit("ada/m", delete=["large"]))
proxy.hook = hook; tidy.start(); assert sent.wait(60); purge.start(); assert landed.wait(60)
assert node.get("ada/m", "large")[0] == 404 and node.get("ada/m", "config.json") == (200, text)
was_read.set(); purge.join(); purged.set(); tidy.join(); status, got = node.get("ada/m", "config.json")
verdict(got == text, f"the purge got {answer[0]}, and the inline file reads {status}")
