"""security: under 0.1 the operator made the private internal/weights. Before the upgrade Eve registers `internal` on the legacy hub, and moves an old repository
of hers there. She reads the operator's afterwards. With CONTROL=1 she comes after the upgrade."""
class Hub(Legacy):
    def __init__(s, *users): s.spec = users; Legacy.__init__(s)
    def start(s): s.p = spawn([BIN + "/tessera-lab", "legacy-hub", "--listen", f"127.0.0.1:{s.port}", "--operator-token", "op", "--data", s.data, "--git"] + [w for u in s.spec for w in ("--user", u)], s.url + "/api/models")
    def become(s, *users): stop(s.p); s.spec = users; s.start()
class Old(Node):
    """A node of the release in OLD, until upgrade() replaces its binary."""
    is_old = True
    def using(s, act):
        global BIN; new, BIN = BIN, OLD if s.is_old else BIN
        try: return act()
        finally: BIN = new
    def start(s, legacy=None, token="op"): s.legacy = legacy; s.using(lambda: Node.start(s, legacy, token))
    def cli(s, *words, **more): return s.using(lambda: Node.cli(s, *words, **more))
    def upgrade(s): s.p.terminate(); s.p.wait(); s.is_old = False; s.start(s.legacy)
OLD = os.environ.get("TESSERA_0_1", BIN + "-0.1")
hub = Hub("ada:ada", "eve:eve"); assert hub.create("ada/x") == 200 == hub.create("eve/old", "eve"); time.sleep(2)
node = Old(hub.url); assert node.migrate() == 0; secret = rnd(100_000, 1)
assert node.create("internal/weights", ADMIN, private=True) == 200; node.commit("internal/weights", {"w.bin": secret}, tok=ADMIN)
def upgrade(): node.upgrade(); time.sleep(2)
def move():
    hub.become("ada:ada", "eve:eve:internal")
    r = call("POST", hub.url + "/api/repos/move", {"fromRepo": "eve/old", "toRepo": "internal/old", "type": "model"}, "eve"); assert r[0] == 200, r
for step in (upgrade, move) if os.environ.get("CONTROL") else (move, upgrade): step()
for _ in range(3): read = node.get("internal/weights", "w.bin", tok="eve")[0]; time.sleep(1)
verdict(read != 200, f"Eve's read got {read}")
