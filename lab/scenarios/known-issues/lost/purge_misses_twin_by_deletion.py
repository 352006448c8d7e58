"""A purge "gets a 409, and deletes nothing, if a branch has an object's bytes only as an inline file". A branch has them both inline and as a large file, so the search
finds nothing to spare. While its answer is on its way, a commit deletes the large file, and the inline one is read afterwards. The purge then succeeds, and takes it.
CONTROL=1 makes that commit before the purge is sent."""
hub = Legacy(); proxy = Proxy(hub.url); text = b"a small file\n" * 100; hub.create("ada/m"); hub.commit("ada/m", {"large": text}, {"config.json": text})
node = Node(proxy.url); node.get("ada/m", "config.json"); held, go_on, answer = threading.Event(), threading.Event(), []
def hook(method, target, forward):
    if "/refs" in target and not held.is_set(): reply = forward(); held.set(); go_on.wait(20); return reply
def tidy(): node.commit("ada/m", delete=["large"]); assert node.get("ada/m", "config.json") == (200, text)
purge = threading.Thread(target=lambda: answer.append(call("POST", node.api("ada/m") + "/lfs-files/batch", {"deletions": {"sha": [sha(text)]}}, "ada")[0]))
if os.environ.get("CONTROL"): tidy(); purge.start()
else: proxy.hook = hook; purge.start(); assert held.wait(20); tidy(); go_on.set()
purge.join(); status, got = node.get("ada/m", "config.json")
verdict(got == text, f"the purge got {answer[0]}, and the inline file reads {status}")
