"""Before the switch, a branch is made from an old commit that has an object's bytes inline, and its request stalls on the way to the legacy hub. A purge of that
object waits ten seconds for it, and then searches the branches. The branch lands, and its file is read. The purge should get a 409, but succeeds and takes that file."""
hub = Legacy(); proxy = Proxy(hub.url); text = b"a small file\n" * 100; hub.create("ada/m"); old = hub.commit("ada/m", inline={"config.json": text})
hub.commit("ada/m", {"config.json": text}); hub.commit("ada/m", inline={"config.json": b"newer"}); node = Node(proxy.url); node.get("ada/m", "config.json")
sent, searched, landed, was_read, purged = (threading.Event() for _ in range(5))
def hook(method, target, forward):
    if method == "POST" and "/branch/" in target: sent.set(); searched.wait(60); reply = forward(); landed.set(); purged.wait(60); return reply
    if "/refs" in target and sent.is_set() and not searched.is_set(): reply = forward(); searched.set(); was_read.wait(60); return reply
answer = []; proxy.hook = hook
branch = threading.Thread(target=lambda: node.branch("ada/m", "restored", startingPoint=old)); branch.start(); assert sent.wait(60)
purge = threading.Thread(target=lambda: answer.append(call("POST", node.api("ada/m") + "/lfs-files/batch", {"deletions": {"sha": [sha(text)]}}, "ada")[0])); purge.start()
assert landed.wait(60) and node.get("ada/m", "config.json", "restored") == (200, text); was_read.set(); purge.join(); purged.set(); branch.join()
status, got = node.get("ada/m", "config.json", "restored")
verdict(got == text, f"the purge got {answer[0]}, and the inline file on the new branch reads {status}")
