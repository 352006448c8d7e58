"""A node checks where a branch stands by sending a commit that must be refused. Here the legacy hub makes whatever commit it is sent,
so the branch is left with one that no user made. In the control, the hub checks a commit's files."""
hub = Legacy(); proxy = Proxy(hub.url); node = Node(proxy.url); HEADERS = {"User-Agent": "unknown/None; hf_hub/2.9.0; python/3.11"}
def lenient(method, target, forward):
    if method == "POST" and "/ada/m/commit/" in target: return js({"commitOid": hub.commit("ada/m", inline={"stray": b""})})
def has_moved(repo):
    assert hub.create(repo) == 200; head = hub.commit(repo, inline={"f": b"1"}); proxy.hook = lenient
    call("POST", node.api(repo) + "/paths-info/main", {"paths": ["f"]}, "ada", HEADERS)
    return json.loads(call("GET", hub.api(repo))[1])["sha"] != head
assert not has_moved("ada/control"), "control"
moved = has_moved("ada/m")
verdict(not moved, f"a writer's paths-info has moved the branch: {moved}")
