# REGRESSION (new limit). Three renames of a repository whose history takes 60% of the allowance stop every commit of its account, until the next daily
# collection. Nothing was added or deleted. The refusal says "Delete a repository", but with ALL of them deleted even a new, empty one is refused.
# Promise: P46 (a quota frees room at once), P67; users.md, which says that renames still pass, and not that each is charged the whole history again.
# Trigger: plain use, with a quota. The allowance is set small only to save time. CONTROL=1 leaves the renames out. 673b733c has no such limit.
# Cause: a rename leaves its old incarnation's records until they are collected, and the count (crates/store/src/quota/count.rs) adds all deleted
#   bytes beyond one allowance to the live ones. Renames are admitted up to twice the allowance, so they pass the point where commits stop.
CONTROL = bool(os.environ.get("CONTROL")); node = Node(None, "--history-allowance=400kB"); ada = json.loads(node.cli("token", "create", "ada", "--json", show=False)[1])["token"]
assert node.cli("quota", "set", "ada", "10MB", show=False)[0] == 0 and node.create("ada/m0", ada) == 200; name = "m0"
for _ in range(15): node.commit("ada/m0", tok=ada, inline={"log": os.urandom(8)}, title=os.urandom(4000).hex())
for new in [] if CONTROL else ["m1", "m2", "m3"]:
    assert call("POST", node.url + "/api/repos/move", {"fromRepo": "ada/" + name, "toRepo": "ada/" + new, "type": "model"}, ada)[0] == 200; name = new; time.sleep(2)
try: node.commit("ada/" + name, tok=ada, inline={"README.md": b"hello"}); commit = 200
except AssertionError as error: commit = error.args[0][1]; say(error)
assert call("DELETE", node.url + "/api/repos/delete", {"name": name, "organization": "ada"}, ada)[0] == 200; time.sleep(5); created = node.create("ada/new", ada)
verdict((commit, created) == (200, 200), f"a commit gets {commit}; with every repository deleted, a new one gets {created}")
