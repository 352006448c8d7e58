"""A tag at a commit of `main` is deleted through a gateway. The operator runs `backup take-over`, and the legacy hub comes back from a disk of before the deletion.
That looks just like a creation that the metadata has forgotten. So the tag is back, the repository switches, and only a note of `verify` says so."""
hub = Legacy(); hub.create("ada/m"); hub.commit("ada/m", inline={"a.txt": b"a"}); assert call("POST", hub.api("ada/m") + "/tag/main", {"tag": "v1"}, "ada")[0] == 200
node = Node(hub.url); assert node.migrate("--no-switch") == 0
stop(hub.p); shutil.copytree(hub.data, f"{TMP}/old"); hub.start()
assert call("DELETE", node.api("ada/m") + "/tag/v1", None, "ada")[0] == 200 and node.migrate("--no-switch") == 0; stop(node.p)
assert node.cli("backup", "take-over", "--data", node.data)[0] == 0
stop(hub.p); hub.start(f"{TMP}/old"); node.start(hub.url); node.cli("migrate", "start", show=False); node.cli("migrate", "wait", "--timeout", "20s")
said = node.cli("migrate", "verify")[1]; is_off, status = "can be turned off" in said, node.get("ada/m", "a.txt", "v1")[0]
verdict(not is_off or status == 404, f"the deleted tag reads {status}; verify says off: {is_off}, and names it: {'v1 was deleted' in said}")
