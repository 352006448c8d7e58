# After the start, a private and a public repository swap names directly on the hub. Until something reconciles the names,
# a member's download of the private file gets a URL that is judged by the public one's record. It serves the private bytes to anybody after `token revoke`, also after
# the switch (SWITCH=1). Promises: P72, P45. f4b1c68b has it too. CONTROL=1: the renames go through the gateway.
# Cause (by reading): a forwarded `resolve` never compares the hub's `_id` with the record, so forward/reads.rs signs the ticket for the name's former repository.
CONTROL = os.environ.get("CONTROL") == "1"
hub = Legacy([]); stop(hub.p); hub.p = spawn(hub.p.args + ["--git", "--user=ada:ada:lab", "--user=bob:bob:lab"], hub.url + "/api/models"); hub.create("ada/keep"); hub.create("lab/a", private=True); hub.create("lab/b")
for r in "ab": hub.commit("lab/" + r, {"w.bin": rnd(50000, ord(r))}, {"f": r.encode()})
node = Node(hub.url); node.get("lab/a", "f", tok="bob"); assert node.migrate("--no-switch") == 0; secret = rnd(50000, ord("a"))
def move(old, new): assert call("POST", (node if CONTROL else hub).url + "/api/repos/move", {"fromRepo": f"lab/{old}", "toRepo": f"lab/{new}", "type": "model"}, "ada")[0] == 200
move("a", "c"); move("b", "a"); move("c", "b")
st, _, h = call("GET", node.url + "/lab/b/resolve/main/w.bin", None, "bob", follow=False, timeout=20); url = urljoin(node.url, h["Location"]); st, b, h = call("GET", url, timeout=20); say(st, b == secret, h["Cache-Control"], url[:50])
node.cli("token", "revoke", sha(b"bob")[:16]); time.sleep(4); after = call("GET", url)[0]
if os.environ.get("SWITCH"): assert node.migrate() == 0; after = call("GET", url)[0]
verdict(after != 200, f"after the revocation of its token the URL gets {after}")
