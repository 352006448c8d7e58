"""A legacy token of which only the hash can be read goes on working after the hub has revoked it, if it is not shown while the hub lives.

Bob's token reads his private repository, which switches. The hub's operator token is then changed, so the kept copy of Bob's can no longer be decrypted, and the
hub revokes Bob's. `verify` names it in a note, and passes. It is the same for one that was imported as `sha256:`, or last shown to version 0.1.
The control is the hub, which refuses it."""
hub = Legacy(); assert hub.create("ada/x") == 200 == hub.create("bob/diary", "bob", private=True); hub.commit("bob/diary", inline={"f": b"1"}, tok="bob")
node = Node(hub.url); assert node.get("bob/diary", "f", tok="bob")[0] == 200 and node.migrate() == 0
stop(node.p); stop(hub.p)
hub.p = spawn([BIN + "/tessera-lab", "legacy-hub", "--listen", f"127.0.0.1:{hub.port}", "--operator-token", "op2", "--data", hub.data, "--user", "ada:ada"], hub.url + "/api/models")
node.start(hub.url, "op2"); assert hub.get("bob/diary", "f", tok="bob")[0] != 200, "control"
if not node.says_off(): verdict(True, "verify waits for the operator")
stop(node.p); stop(hub.p); node.start(); status = node.get("bob/diary", "f", tok="bob")[0]
verdict(status != 200, f"once the hub is off, the revoked token's read gets {status}")
