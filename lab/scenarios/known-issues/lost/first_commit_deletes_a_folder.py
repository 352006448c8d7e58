"""The first commit of a repository that a git hub made empty has no head to name as its condition, if the hub refuses empty commits. A direct push makes `runs/a` while a first
commit of the file `runs` is on its way through a gateway. Both succeed, and `runs/a` is gone from the branch. It is still in the history.
The control is the same race in a repository that has a commit."""
class BornEmpty(Legacy):
    def start(s):
        s.p = spawn([BIN + "/tessera-lab", "legacy-hub", "--git", "--born-empty", "--listen", f"127.0.0.1:{s.port}", "--operator-token", "op", "--user", "ada:ada", "--data", s.data], s.url + "/api/models")
hub = BornEmpty(); proxy = Proxy(hub.url); node = Node(proxy.url)
def keeps_folder(repo):
    rivals = [{"runs/a": b"a"}]
    empty = [] if repo == "ada/control" else [(400, {}, b'{"error": "nothing to commit"}')]
    def hook(method, target, forward):
        if "/commit/" in target and empty: return empty.pop()
        if "/commit/" in target and rivals: hub.commit(repo, inline=rivals.pop())
    proxy.hook = hook
    try: node.commit(repo, inline={"runs": b"file"})
    except AssertionError: pass
    return hub.get(repo, "runs/a")[0] == 200
hub.create("ada/m"); hub.create("ada/control"); hub.commit("ada/control", inline={"a.txt": b"a"})
assert keeps_folder("ada/control"), "control"
is_kept = keeps_folder("ada/m")
verdict(is_kept, f"the folder is still there: {is_kept}")
