"""security: bob has been given a role in `lab` with `org add`. He is renamed to robert on the legacy hub, and the operator runs `org remove lab robert`. He takes his
old name back, and the same token writes in `lab` again, also with the hub off. With CONTROL=1 he takes a third name."""
class Hub(Legacy):
    def __init__(s, *users): s.spec = users; Legacy.__init__(s)
    def start(s): s.p = spawn([BIN + "/tessera-lab", "legacy-hub", "--listen", f"127.0.0.1:{s.port}", "--operator-token", "op", "--data", s.data, "--git"] + [w for u in s.spec for w in ("--user", u)], s.url + "/api/models")
    def become(s, *users): stop(s.p); s.spec = users; s.start()
hub = Hub("ada:ada:lab", "bob:bob:lab"); hub.create("lab/m", private=True); hub.commit("lab/m", {"w.bin": rnd(100_000, 1)})
node = Node(hub.url, "--legacy-token-lifetime", "2s"); read = lambda: node.get("lab/m", "w.bin", tok="bob")[0]; assert read() == 200 and node.migrate() == 0
def rename(name): hub.become("ada:ada:lab", f"{name}:bob:lab"); time.sleep(3); read(); time.sleep(2)
assert node.cli("org", "add", "lab", "bob", "--same-accounts")[0] == 0; rename("robert")
assert node.cli("org", "remove", "lab", "robert")[0] == 0; time.sleep(3); assert read() == 404, "control: he is out"
rename("rob" if os.environ.get("CONTROL") else "bob"); now = read(); assert node.says_off(); stop(hub.p); stop(node.p); node.start()
verdict(200 not in (now, read()), f"the removed member's read got {now}, and {read()} with the hub off")
