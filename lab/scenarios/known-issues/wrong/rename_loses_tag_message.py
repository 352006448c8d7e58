"""A tag has a message, and its repository is renamed on the legacy hub. The tag is made again through a gateway with other words, and the repository
gets its first name back. The tag is listed with the first words."""
class Git(Legacy):
    def start(s): s.p = spawn([BIN + "/tessera-lab", "legacy-hub", "--listen", f"127.0.0.1:{s.port}", "--operator-token", "op", "--data", s.data, "--user", "ada:ada", "--git"], s.url + "/api/models")
hub = Git(); hub.create("ada/m"); hub.create("ada/other"); node = Node(hub.url)
def make(repo, words): assert call("POST", node.api(repo) + "/tag/main", {"tag": "v1", "message": words}, "ada")[0] == 200
def move(old, new): assert call("POST", hub.url + "/api/repos/move", {"fromRepo": old, "toRepo": new}, "ada")[0] == 200
def message(repo): return json.loads(call("GET", node.api(repo) + "/refs?include_messages=1", None, "ada")[1])["tags"][0].get("message")
make("ada/m", "Old"); move("ada/m", "ada/n")
assert call("DELETE", node.api("ada/n") + "/tag/v1", None, "ada")[0] == 200; make("ada/n", "New"); assert message("ada/n") == "New", "control"
move("ada/n", "ada/m"); node.migrate(); words = message("ada/m")
verdict(words == "New", f"the tag's message is {words}")
