"""In the middle of an upgrade, a node of version 0.1 purges a file in a repository that has not switched. Before any other node starts, the repository is renamed on the legacy hub.
An upgraded node then serves the file under the new name. With CONTROL=1 that node is restarted before the rename."""
hub = GitLegacy(); secret = rnd(100_000, 1); hub.create("ada/m"); hub.create("ada/other"); hub.commit("ada/m", {"leak.bin": secret}); hub.commit("ada/other", inline={"a": b"a"})
BIN = OLD; old = Node(hub.url); BIN = NEW; new = Node(hub.url); assert new.get("ada/other", "a")[0] == 200
old.purge("ada/m", secret)
if os.environ.get("CONTROL"): stop(new.p); new.start(hub.url); time.sleep(3)
assert call("POST", hub.url + "/api/repos/move", {"fromRepo": "ada/m", "toRepo": "ada/n"}, "ada")[0] == 200
status = new.get("ada/n", "leak.bin", tok=None)[0]
verdict(status == 404, f"a read of the purged file under the new name gets a {status}")
