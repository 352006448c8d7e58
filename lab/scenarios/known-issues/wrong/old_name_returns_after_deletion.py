"""fresh: before `migrate start`, `x` is renamed to `v1`, and a new `x` is made through a gateway and deleted again. The hub then knows no `x`.
But a gateway serves the files of `v1` for it again, also after the switch. The control is an old name that was not used again."""
class GitLegacy(Legacy):
    def start(s, data=None):
        s.p = spawn([BIN + "/tessera-lab", "legacy-hub", "--listen", f"127.0.0.1:{s.port}", "--operator-token", "op", "--user", "ada:ada", "--user", "bob:bob", "--data", s.data, "--git"], s.url + "/api/models")
    def rename(s, old, new): assert call("POST", s.url + "/api/repos/move", {"fromRepo": old, "toRepo": new}, "ada")[0] == 200
hub = GitLegacy(); hub.create("bob/other", "bob"); node = Node(hub.url)
for name in ("x", "control"):
    node.create(f"ada/{name}"); node.commit(f"ada/{name}", inline={"version": b"one"}); hub.rename(f"ada/{name}", f"ada/{name}-v1")
    assert node.get(f"ada/{name}", "version") == (200, b"one")
time.sleep(1.1); node.create("ada/x"); node.commit("ada/x", inline={"version": b"two"})
assert call("DELETE", node.url + "/api/repos/delete", {"name": "x", "organization": "ada", "type": "model"}, "ada")[0] == 200
def ask(site): return [site.get(f"ada/{name}", "version")[0] for name in ("x", "control")]
truth, before = ask(hub), ask(node); node.migrate(); off = node.says_off(); after = ask(node)
verdict(truth == before == after, f"x and the control: the hub gives {truth}; a gateway {before} before the switch and {after} after; off={off}")
