"""A legacy token makes one private read, which is answered before the token is examined. Its gateway dies while it waits its turn, and the token is not shown
again until the legacy hub is off. It is then refused, although a gateway has seen it. Only a write before the answer would prevent that.

The control is a token of the same user whose examination ends."""
hub = Legacy(("ada",)); stop(hub.p)
hub.p = spawn([BIN + "/tessera-lab", "legacy-hub", "--listen", f"127.0.0.1:{hub.port}", "--operator-token", "op", "--data", hub.data, "--user", "ada:ada", "--user", "ada:once"], hub.url + "/api/models")
secret = rnd(100_000, 1); assert hub.create("ada/m", private=True) == 200; hub.commit("ada/m", {"w.bin": secret}); hub.create("ada/open"); hub.commit("ada/open", inline={"README.md": b"open"})
proxy = Proxy(hub.url); node = Node(proxy.url); assert node.migrate() == 0 == (call("GET", node.url + "/api/whoami-v2", None, "ada")[0] - 200)
dead, held = threading.Event(), []
def hold_four(method, target, forward):
    if "whoami" in target and len(held) < 4: held.append(target); dead.wait()
proxy.hook = hold_four
for number in range(4): node.get("ada/open", "README.md", tok=f"ahead-{number}")  # these are examined first
while len(held) < 4: time.sleep(.01)
assert call("HEAD", node.url + "/ada/m/resolve/main/w.bin", None, "once", follow=False)[0] == 302
stop(node.p); dead.set(); node.start(proxy.url); off = node.says_off(); stop(node.p); stop(hub.p); node.start()
assert node.get("ada/m", "w.bin") == (200, secret), "control"
status = node.get("ada/m", "w.bin", tok="once")[0]
verdict(status == 200, f"verify said off={off}, and the token then gets {status}")
