"""Before the switch, the legacy hub turns a commit away for a while (429), so the gateway holds it and sends it again. Meanwhile the bytes of its inline file are purged,
and a reader still finds the old version afterwards. The attempt that lands is sent long after the purge, and does not look for it. The commit gets a 200, and its
file reads 404. CONTROL=1 purges before the commit."""
hub = Legacy(); proxy = Proxy(hub.url); node = Node(proxy.url); new = b"the new text"; hub.create("ada/m"); node.commit("ada/m", inline={"f": b"the old text"})
refused, go_on, sent = threading.Event(), threading.Event(), []
def hook(method, target, forward):
    if method == "POST" and target.endswith("/commit/main"):
        sent.append(time.time())
        if not go_on.is_set(): refused.set(); return js({"error": "slow down"}, 429, Retry_After="1")
if os.environ.get("CONTROL"): node.purge("ada/m", new)
answer = []; proxy.hook = hook; slow = threading.Thread(target=lambda: answer.append(node.commit("ada/m", inline={"f": new}))); slow.start(); assert refused.wait(60)
if not os.environ.get("CONTROL"): node.purge("ada/m", new)
purged = time.time(); time.sleep(2); assert node.get("ada/m", "f") == (200, b"the old text"); go_on.set(); slow.join(); assert answer
status, got = node.get("ada/m", "f")
verdict(got == new, f"attempt {len(sent)} was sent {sent[-1] - purged:.1f} s after the purge and acknowledged, and its file reads {status}")
