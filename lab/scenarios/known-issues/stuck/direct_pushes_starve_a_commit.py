"""Before the switch, a commit through a gateway never lands while direct pushes to the legacy hub keep moving its branch.

It is sent only on condition of the head that it was checked against, so that it cannot replace a folder, and it gets a 503 after two minutes.
Here a direct push lands just before each attempt. In the control only the first three attempts are overtaken."""
hub = Legacy(); proxy = Proxy(hub.url); node = Node(proxy.url)
def lands(repo, pushes):
    assert node.create(repo) == 200; left = iter(range(pushes))
    def hook(method, target, forward):
        if method == "POST" and "/commit/" in target and (n := next(left, None)) is not None: hub.commit(repo, inline={"step.txt": b"%d" % n})
    proxy.hook = hook
    writer = threading.Thread(target=lambda: node.commit(repo, inline={"a.txt": b"a"}), daemon=True); writer.start(); writer.join(20)
    return hub.get(repo, "a.txt")[0] == 200
assert lands("ada/control", 3), "control"
has_landed = lands("ada/m", 10**9)
verdict(has_landed, f"the commit has landed within 20 seconds: {has_landed}")
