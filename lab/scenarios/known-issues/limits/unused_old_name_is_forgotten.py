"""A repository is renamed on the legacy hub, which redirects its old name. Nobody uses that name through a gateway until the hub is off.
It is then a 404, since no route of the hub lists old names."""
hub = GitLegacy(); assert hub.create("ada/old") == 200; hub.commit("ada/old", inline={"a": b"a"})
assert call("POST", hub.url + "/api/repos/move", {"fromRepo": "ada/old", "toRepo": "ada/new", "type": "model"}, "ada")[0] == 200
assert hub.get("ada/old", "a") == (200, b"a"), "control: the hub redirects it"
node = Node(hub.url); assert node.migrate() == 0 and node.says_off(); stop(hub.p)
status, _ = node.get("ada/old", "a", tok=ADMIN)
verdict(status == 200, f"the old name answers {status}")
