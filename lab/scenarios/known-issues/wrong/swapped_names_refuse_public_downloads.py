# After the start, a private and a public repository swap names directly on the hub. Anonymous downloads of the public one are redirected, and then get a 403 ("the token …
# has ended"). It lasts (WAIT=75) until a worker is made to look, by another `migrate start`. Promises: P25, P10.
# New since f4b1c68b, which holds; 848e1e07 has it already, and the commit was not found. CONTROL=1: the renames go through the gateway.
# Cause (by reading): that of swapped_names_give_a_private_file_a_public_url. The ticket names the private one's record, which hub/src/ticket_rights.rs checks.
CONTROL = os.environ.get("CONTROL") == "1"
hub = Legacy([]); stop(hub.p); hub.p = spawn(hub.p.args + ["--git", "--user=ada:ada:lab"], hub.url + "/api/models"); hub.create("ada/keep"); hub.create("lab/a", private=True); hub.create("lab/b")
for r in "ab": hub.commit("lab/" + r, {"w.bin": rnd(50000, ord(r))}, {"f": r.encode()})
node = Node(hub.url); assert node.migrate("--no-switch") == 0
def move(old, new): assert call("POST", (node if CONTROL else hub).url + "/api/repos/move", {"fromRepo": f"lab/{old}", "toRepo": f"lab/{new}", "type": "model"}, "ada")[0] == 200
move("a", "c"); move("b", "a")
node.get("lab/c", "f") if os.environ.get("ONE_WAY") else move("c", "b")
look = lambda: [node.get("lab/a", f, tok=None)[0] for f in ("f", "w.bin")]
assert hub.get("lab/a", "f", tok=None) == (200, b"b"); first = look(); time.sleep(int(os.environ.get("WAIT", 20))); later = look()
verdict(first == later == [200, 200], f"anonymous downloads of the public repository get {first}, later {later}")
