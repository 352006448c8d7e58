"""A legacy hub has no git transport, and a repository's default branch `trunk` stands at the same commit as `main`.
The API names only the default commit, so `main` is believed, and is the default from the switch on."""
import glob
class ApiOnly(Legacy):
    def start(s): s.p = spawn([BIN + "/tessera-lab", "legacy-hub", "--listen", f"127.0.0.1:{s.port}", "--operator-token", "op", "--user", "ada:ada", "--data", s.data, "--git", "--no-git-transport"], s.url + "/api/models")
hub = ApiOnly(); assert hub.create("ada/m") == 200 == hub.branch("ada/m", "trunk")
subprocess.run(["git", "-C", glob.glob(hub.data + "/**/*.git", recursive=True)[0], "symbolic-ref", "HEAD", "refs/heads/trunk"], check=True)
node = Node(hub.url)
if node.migrate() != 0: verdict(True, "the switch waits")
def shows_commit(site): commit = site.commit("ada/m", inline={"a": b"1"}, branch="trunk"); return json.loads(call("GET", site.api("ada/m"))[1])["sha"] == commit
assert shows_commit(hub), "control"
verdict(shows_commit(node), "after the switch, the description should show a commit to trunk")
