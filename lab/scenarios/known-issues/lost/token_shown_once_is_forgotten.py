"""Bob's legacy token is used once, for a public read, while the hub's `whoami` fails. His gateway then dies. Once the hub is off, the token is refused.
The control is Ada's, which is used in the same way while `whoami` works."""
hub = Legacy(("ada", "bob", "cat")); proxy = Proxy(hub.url); hub.create("cat/m", "cat"); hub.commit("cat/m", inline={"f": b"1"}, tok="cat"); node = Node(proxy.url)
assert node.get("cat/m", "f") == (200, b"1")
proxy.hook = lambda method, target, forward: js({"error": "unavailable"}, 503) if "whoami" in target else None
assert node.get("cat/m", "f", tok="bob") == (200, b"1")
stop(node.p); proxy.hook = lambda *_: None; node.start(proxy.url); assert node.migrate() == 0 and node.says_off()
stop(node.p); stop(hub.p); node.start(); control, status = (call("GET", node.url + "/api/whoami-v2", None, token)[0] for token in ("ada", "bob"))
assert control == 200, "control"
verdict(status == 200, f"once the hub is off, the token gets {status}")
