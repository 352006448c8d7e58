"""After its switch, bob duplicates a repository of ada's, and she deletes hers. Then the object that holds one of its files is lost. `verify` looks for
duplicates only under the same owner, so it says that the legacy hub can be turned off, although that has the only copy."""
hub = Legacy(); hub.create("bob/other", "bob"); hub.create("ada/m"); node = Node(hub.url); text = rnd(100_000, 1).hex().encode()
commit = node.commit("ada/m", inline={"results.csv": text}); assert node.migrate() == 0
assert call("POST", node.api("ada/m") + "/duplicate", {"repository": "bob/new"}, "bob")[0] == 200
assert call("DELETE", node.url + "/api/repos/delete", {"name": "m", "organization": "ada"}, "ada")[0] == 200
assert node.get("bob/new", "results.csv", commit) == (200, text); stop(node.p)
os.remove(max((os.path.join(folder, name) for folder, _, names in os.walk(node.data + "/objects") for name in names), key=os.path.getsize)); node.start(hub.url)
off = node.says_off() or node.says_off(); assert hub.get("ada/m", "results.csv", commit) == (200, text)
assert node.cli("check", "--read-data")[0] != 0
if off: stop(hub.p); stop(node.p); node.start()
status, body = node.get("bob/new", "results.csv", commit)
verdict(not off or body == text, f"verify says that the hub can be turned off: {off}; the file gets {status}")
