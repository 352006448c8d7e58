"""Before the switch, a commit is slow on its way to the legacy hub. Meanwhile the bytes of its inline file are purged, and after that a reader still finds the old
version at its path. So the commit comes after the purge, and should bring its file back. Instead it gets a 200, and its file reads 404."""
hub = Legacy(); proxy = Proxy(hub.url); node = Node(proxy.url); new = b"the new text"; hub.create("ada/m"); node.commit("ada/m", inline={"f": b"the old text"})
held, go_on = threading.Event(), threading.Event()
def hook(method, target, forward):
    if method == "POST" and target.endswith("/commit/main") and not held.is_set(): held.set(); go_on.wait(60)
answer = []; proxy.hook = hook; slow = threading.Thread(target=lambda: answer.append(node.commit("ada/m", inline={"f": new}))); slow.start(); assert held.wait(60)
node.purge("ada/m", new); assert node.get("ada/m", "f") == (200, b"the old text"); go_on.set(); slow.join(); assert answer
status, got = node.get("ada/m", "f")
verdict(got == new, f"the commit was acknowledged, and its file reads {status}")
