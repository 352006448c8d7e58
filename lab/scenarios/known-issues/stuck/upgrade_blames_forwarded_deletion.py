"""Version 0.1 copies a tag, and then forwards its deletion and its creation at an older commit. After the upgrade the repository is blocked as `went-backwards`. With CONTROL=1 this release does it all."""
if os.environ.get("CONTROL"): OLD = NEW
hub = Legacy(); hub.create("bob/other", "bob"); hub.create("ada/m"); older = hub.commit("ada/m", inline={"a.txt": b"old"}); hub.commit("ada/m", inline={"a.txt": b"new"})
BIN = OLD; node = Node(hub.url)
def tag(at): assert call("POST", f"{node.api('ada/m')}/tag/{at}", {"tag": "v1"}, "ada")[0] == 200
tag("main"); assert node.migrate("--no-switch") == 0; assert call("DELETE", node.api("ada/m") + "/tag/v1", None, "ada")[0] == 200; tag(older)
stop(node.p); BIN = NEW; node.start(hub.url); code = node.migrate(); verdict(code == 0, f"migrate wait exits with {code}")
