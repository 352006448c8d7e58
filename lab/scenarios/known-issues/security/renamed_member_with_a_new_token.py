"""security: the operator removes bob from `lab`. His account on the legacy hub is then renamed, and he shows only a token that no gateway has seen.
This hub gives no ids. Nothing ties that token to the old name, so it has the hub's role in `lab`. With CONTROL=1 he keeps his name."""
class Hub(Legacy):
    member = "bob:first:lab"
    def start(s): s.p = spawn([BIN + "/tessera-lab", "legacy-hub", "--listen", f"127.0.0.1:{s.port}", "--operator-token", "op", "--data", s.data, "--user", "ada:ada:lab", "--user", s.member], s.url + "/api/models")
hub = Hub(); hub.create("lab/m", private=True); hub.commit("lab/m", {"w.bin": rnd(100_000, 1)})
node = Node(hub.url); assert node.get("lab/m", "w.bin", tok="first")[0] == 200 and node.migrate() == 0
assert node.cli("org", "remove", "lab", "bob")[0] == 0
stop(hub.p); hub.member = "bob:second:lab" if os.environ.get("CONTROL") else "robert:second:lab"; hub.start()
read = node.get("lab/m", "w.bin", tok="second")[0]
verdict(read != 200, f"the removed member's read got {read}")
