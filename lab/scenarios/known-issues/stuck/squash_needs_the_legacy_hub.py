# While the legacy hub is down, the squash of a SWITCHED repository hangs for 20 s and gets a 409, although that hub never had git. Commits pass.
# Promise: P92, P10; N36 (a squash is how an owner takes a secret back). A regression: 673b733c answers 200 at once. The fix's journal page admits
#   the cost; the manual does not.
# Trigger: one outage of a hub without git, between the switch and `verify`. CONTROL=1 leaves the hub up.
# Cause: `Hub::squash` (crates/hub/src/refs.rs) now calls `git_refs_among`, and `fetch_git` asks the hub again, though the switch found that it has no git.
def token(node, user): return json.loads(node.cli("token", "create", user, "--json", show=False)[1])["token"]
CONTROL = bool(os.environ.get("CONTROL"))
hub = Legacy(); repo = "ada/m"; hub.create(repo); hub.commit(repo, inline={".env": b"KEY=secret"})
node = Node(hub.url); node.get(repo, ".env"); assert node.migrate() == 0; ada = token(node, "ada")
node.create("ada/born", ada); node.commit("ada/born", inline={"a": b"a"}, tok=ada)
node.commit(repo, delete=[".env"], tok=ada)
if not CONTROL: stop(hub.p)
node.commit(repo, inline={"README.md": b"hello"}, tok=ada)
for r in ("ada/born", repo): t = time.time(); st, b, _ = call("POST", node.api(r) + "/super-squash/main", {}, ada); say(r, st, b[:400], round(time.time() - t, 1))
verdict(st == 200, f"the squash of a switched repository gets {st}")
