"""stuck: under version 0.1 a file is purged before the start, and its owner then commits something else through the gateway. After the upgrade
the repository is blocked as `pushed-after-purge`, although nobody has pushed directly. With CONTROL=1 this release has done both."""
OLD = os.environ.get("TESSERA_0_1", BIN + "-0.1")
class Old(Node):
    """A node of version 0.1, until upgrade() replaces its binary."""
    is_old = not os.environ.get("CONTROL")
    def using(s, act):
        global BIN; new, BIN = BIN, OLD if s.is_old else BIN
        try: return act()
        finally: BIN = new
    def start(s, legacy=None, token="op"): s.legacy = legacy; s.using(lambda: Node.start(s, legacy, token))
    def cli(s, *words, **more): return s.using(lambda: Node.cli(s, *words, **more))
    def upgrade(s): s.p.terminate(); s.p.wait(); s.is_old = False; s.start(s.legacy)
hub = Legacy(); secret = rnd(100_000, 1); hub.create("ada/m"); hub.commit("ada/m", {"leak.bin": secret}); time.sleep(1.1)
node = Old(hub.url); node.purge("ada/m", secret); node.commit("ada/m", inline={"a.txt": b"later"}); node.upgrade()
code = node.migrate(); verdict(code == 0, f"`migrate wait` exits with {code}")
