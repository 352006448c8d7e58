"""Version 0.1 switches a private repository, and its owner then makes it public. After the upgrade `verify` fails with `hidden`, although nobody has hidden it. With CONTROL=1 this release does it all."""
if os.environ.get("CONTROL"): OLD = NEW
hub = Legacy(); hub.create("bob/other", "bob"); hub.create("ada/m", private=True); BIN = OLD; node = Node(hub.url); assert node.migrate() == 0
assert call("PUT", node.api("ada/m") + "/settings", {"private": False}, "ada")[0] == 200; stop(node.p); BIN = NEW; node.start(hub.url)
code = node.cli("migrate", "verify")[0]; verdict(code == 0, f"verify exits with {code}")
