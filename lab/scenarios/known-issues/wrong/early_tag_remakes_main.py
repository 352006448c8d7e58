"""The legacy hub has no git and knows no full names, and two branches could be its default. A tag was made through a gateway before the start, and deleted on the hub.
A worker tests that by asking the hub to make the tag at itself. Its owner makes a branch of that name just then, so the hub makes the tag again."""
hub = Legacy(); hub.create("ada/m"); hub.commit("ada/m", inline={"a.txt": b"a"}); assert hub.branch("ada/m", "trunk") == 200
proxy = Proxy(hub.url); node = Node(proxy.url)
assert call("POST", node.api("ada/m") + "/tag/main", {"tag": "v1"}, "ada")[0] == 200 == call("DELETE", hub.api("ada/m") + "/tag/v1", None, "ada")[0]
def hook(method, target, forward):
    if "/revision/refs" in target: return js({"error": "No such revision"}, 404, X_Error_Code="RevisionNotFound")
    if method == "POST" and target.endswith("/tag/v1"): hub.branch("ada/m", "v1")
proxy.hook = hook; node.cli("migrate", "start", show=False); node.cli("migrate", "wait", "--timeout", "20s")
tags = [tag["name"] for tag in json.loads(call("GET", hub.api("ada/m") + "/refs", None, "ada")[1])["tags"]]
verdict(not tags, f"the hub's tags are {tags}")
