"""A tag is moved through a gateway, and the metadata is backed up. The tag is moved back in the same way, and a restore forgets that.
The honest hub now looks like a stale replica, so the repository waits for a waiver of `went-backwards`."""
hub = Legacy(); hub.create("ada/m"); first, second = (hub.commit("ada/m", inline={"a.txt": text}) for text in (b"a", b"b")); node = Node(hub.url)
def move(commit):
    call("DELETE", node.api("ada/m") + "/tag/v1", None, "ada"); assert call("POST", f"{node.api('ada/m')}/tag/{commit}", {"tag": "v1"}, "ada")[0] == 200
assert node.migrate("--no-switch") == 0; move(first); move(second); assert node.migrate("--no-switch") == 0
assert node.cli("backup", "create", f"{TMP}/backup", "--data", node.data)[0] == 0; move(first); stop(node.p)
for name in os.listdir(node.data):
    if name.startswith("metadata."): os.remove(f"{node.data}/{name}")
assert node.cli("backup", "restore", f"{TMP}/backup", "--data", node.data)[0] == 0
node.start(hub.url); node.cli("migrate", "start", show=False); node.cli("migrate", "wait", "--timeout", "20s")
is_blocked = "went-backwards" in node.cli("migrate", "status", "ada/m")[1]
verdict(not is_blocked, f"the repository is blocked: {is_blocked}")
