"""A commit goes through a gateway after a backup, and a restore forgets it, since commits are not logged in the cells. If the legacy hub's reads are
then stale, the repository switches without that commit. In the control, they are fresh."""
hub = Legacy(); proxy = Proxy(hub.url); repos = ("ada/m", "ada/control")
for repo in repos: hub.create(repo); hub.commit(repo, inline={"f": b"old"})
earlier = json.loads(call("GET", hub.api("ada/m"))[1])["sha"]; node = Node(proxy.url); assert node.migrate("--no-switch") == 0
assert node.cli("backup", "create", f"{TMP}/backup", "--data", node.data)[0] == 0
newest, _ = (node.commit(repo, inline={"f": b"new"}) for repo in repos); stop(node.p)
for path in glob.glob(node.data + "/metadata.*"): os.remove(path)
assert node.cli("backup", "restore", f"{TMP}/backup", "--data", node.data)[0] == 0
def replica(method, target, forward):
    if method != "GET" or "/api/models/ada/m" not in target: return None
    status, headers, body = forward(re.sub(r"/(refs%2Fheads%2F)?main\b", "/" + earlier, target))
    return status, headers, body.replace(newest.encode(), earlier.encode())
proxy.hook = replica; node.start(proxy.url); code = node.migrate(); proxy.hook = lambda *_: None
assert node.get("ada/control", "f") == (200, b"new"), "control"
shown = node.get("ada/m", "f"); node.cli("migrate", "verify")
verdict(shown == (200, b"new"), f"wait exits {code}, and the file then reads as {shown}")
