"""On a hub without git's transport, the default branch `trunk` stands at the same commit as `main`. After the switch, `main` is the default.
In the control, `trunk` is one commit ahead."""
hub = GitLegacy("--no-git-transport")
for repo in ("ada/m", "ada/control"): hub.create(repo); hub.commit(repo, inline={"f": b"1"}); assert hub.branch(repo, "trunk") == 200
hub.commit("ada/control", inline={"f": b"2"}, branch="trunk"); hub.set_default("trunk"); node = Node(hub.url); assert node.migrate() == 0
def is_trunk(repo): return node.commit(repo, inline={"f": b"3"}, branch="trunk") == json.loads(call("GET", node.api(repo))[1])["sha"]
assert is_trunk("ada/control"), "control"
is_kept = is_trunk("ada/m")
verdict(is_kept, f"trunk is still the default: {is_kept}")
