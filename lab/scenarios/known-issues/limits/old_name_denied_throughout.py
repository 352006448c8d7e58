"""An old name was used through a gateway. From before `migrate start` until it is off, the hub falsely denies that name, and no other.
It would answer the same had the name been used again and deleted there, so the old name ends."""
hub = GitLegacy(); assert hub.create("ada/old") == 200; hub.commit("ada/old", inline={"a": b"a"})
assert call("POST", hub.url + "/api/repos/move", {"fromRepo": "ada/old", "toRepo": "ada/new"}, "ada")[0] == 200
proxy = Proxy(hub.url); node = Node(proxy.url); assert node.get("ada/old", "a") == (200, b"a"), "control"
proxy.hook = lambda method, target, forward: js({"error": "not found"}, 404, X_Error_Code="RepoNotFound") if "ada/old" in target else None
assert node.migrate() == 0
if not node.says_off(): verdict(True, "verify noticed")
stop(hub.p); status, _ = node.get("ada/old", "a", tok=ADMIN)
verdict(status == 200, f"the old name answers {status}")
