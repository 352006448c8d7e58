"""A token is imported, and is then revoked on the legacy hub without having been shown to a gateway. Tessera has only its hash, so it cannot ask
the hub about it. `verify` passes and does not name it, and the token reads a private file once the hub is off."""
hub, secret = Legacy(), rnd(100_000, 1)
assert hub.create("bob/m", "bob", private=True) == 200; hub.commit("bob/m", {"w.bin": secret}, tok="bob"); hub.create("ada/m")
node = Node(hub.url); assert node.migrate() == 0
with open(f"{TMP}/tokens.txt", "w") as tokens: tokens.write("bob bob\n")
assert node.cli("migrate", "import-tokens", f"{TMP}/tokens.txt")[0] == 0
stop(hub.p); hub.users = ("ada",); hub.start()
assert call("GET", hub.url + "/api/whoami-v2", None, "bob")[0] == 401, "control: the hub has revoked it"
report = node.cli("migrate", "verify")[1]
if sha(b"bob")[:16] in report: verdict(True, "verify names the token")
assert "The legacy hub can be turned off" in report
stop(hub.p); stop(node.p); node.start()
status, got = node.get("bob/m", "w.bin", tok="bob")
verdict(got != secret, f"with the hub off, the revoked token asked for a private file and got {status}")
