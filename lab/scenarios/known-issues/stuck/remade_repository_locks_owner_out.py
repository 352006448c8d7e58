"""wrong: the operator's token deletes dan's only repository before its switch, and makes it again, in Tessera. Dan's legacy token is first shown after that. His name
is then kept from him: he can neither use that repository nor make another. With CONTROL=1 he has a second repository on the hub."""
class Hub(Legacy):
    def __init__(s, *users): s.spec = users; Legacy.__init__(s)
    def start(s): s.p = spawn([BIN + "/tessera-lab", "legacy-hub", "--listen", f"127.0.0.1:{s.port}", "--operator-token", "op", "--data", s.data, "--git"] + [w for u in s.spec for w in ("--user", u)], s.url + "/api/models")
    def become(s, *users): stop(s.p); s.spec = users; s.start()
hub = Hub("ada:ada", "dan:dan"); hub.create("ada/x")
for name in ["dan/m"] + ["dan/other"] * bool(os.environ.get("CONTROL")): assert hub.create(name, "dan", private=True) == 200
time.sleep(1.1); node = Node(hub.url); assert node.migrate(*os.environ.get("FLAGS", "--no-switch").split()) == 0
assert call("DELETE", node.url + "/api/repos/delete", {"name": "dan/m"}, ADMIN)[0] == 200
assert node.create("dan/m", ADMIN, private=True) == 200; node.commit("dan/m", inline={"a": b"a"}, tok=ADMIN); assert node.migrate() == 0
for _ in range(3): read = node.get("dan/m", "a", tok="dan")[0]; time.sleep(1)
made = node.create("dan/new", "dan")
verdict((read, made) == (200, 200), f"dan's read of dan/m got {read}, and his new repository {made}")
