"""The legacy hub loses a repository, whose copy is set aside, and then goes for good. `salvage` needs a hub, so an empty one stands in. Against the manual's advice,
a user goes on reading meanwhile. The stand-in denies her token, which is therefore revoked."""
hub = Legacy(); hub.create("ada/diary", private=True); hub.commit("ada/diary", inline={"a.txt": b"a"})
stop(hub.p); shutil.copytree(hub.data, f"{TMP}/old"); hub.start(); hub.create("ada/lost")
node = Node(hub.url); assert node.migrate("--no-switch") == 0 and node.get("ada/diary", "a.txt")[0] == 200
stop(hub.p); hub.start(f"{TMP}/old"); node.cli("migrate", "start", show=False); node.cli("migrate", "wait", "--timeout", "20s")
[copy] = json.loads(node.cli("migrate", "set-aside", "--json")[1]); stop(hub.p)
salvage = lambda: node.cli("migrate", "salvage", copy["repository"], copy["legacy_id"])[0]
if salvage():
    hub.users = (); hub.start(f"{TMP}/empty")
    for _ in range(3): time.sleep(5); node.get("ada/diary", "a.txt")
    assert salvage() == 0
assert node.cli("migrate", "detach", "--unverified")[0] == 0; stop(node.p); node.start(); status = node.get("ada/diary", "a.txt")[0]
verdict(status == 200, f"after the detach, her read gets {status}")
