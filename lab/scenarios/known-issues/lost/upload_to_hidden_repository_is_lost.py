"""saved: before `migrate start`, a repository moves to another owner while an upload to it passes through a gateway, on a hub that does
not redirect old names. The hub denies the name, and no longer lists the repository among its owner's, so the gateway takes it for deleted
and acknowledges the upload. The repository lives on without the file. The control is the same move on a hub that redirects."""
class GitLegacy(Legacy):
    def start(s):
        s.p = spawn([BIN + "/tessera-lab", "legacy-hub", "--listen", f"127.0.0.1:{s.port}", "--operator-token", "op", "--user", "ada:ada:lab", "--data", s.data, "--git"], s.url + "/api/models")
hub = GitLegacy(); proxy = Proxy(hub.url); node = Node(proxy.url); w = rnd(3_000_000, 1); o = {"oid": sha(w), "size": len(w)}
def batch(repo, operation):
    _, b, _ = call("POST", f"{node.url}/{repo}.git/info/lfs/objects/batch", {"operation": operation, "transfers": ["basic"], "objects": [o]}, "ada")
    return json.loads(b)["objects"][0].get("actions") or {}
def is_lost(name, redirects):
    old, new = "ada/" + name, "lab/" + name; hub.create(old); act = batch(old, "upload")["upload"]; u = urlsplit(act["href"])
    c = http.client.HTTPConnection(u.netloc, timeout=150); c.putrequest("PUT", u.path + "?" + u.query); c.putheader("Content-Length", len(w))
    for k, v in (act.get("header") or {}).items(): c.putheader(k, v)
    c.endheaders(); c.send(w[:1_500_000]); time.sleep(2)
    assert call("POST", hub.url + "/api/repos/move", {"fromRepo": old, "toRepo": new}, "ada")[0] == 200
    if not redirects: proxy.hook = lambda method, target, forward: js({"error": "no"}, 404, X_Error_Code="RepoNotFound") if old in target else None
    c.send(w[1_500_000:]); return c.getresponse().status == 200 and "download" not in batch(new, "download")
assert not is_lost("control", True), "control"
lost = is_lost("moved", False)
verdict(not lost, "the upload was acknowledged, and the repository lacks it" if lost else "nothing that was acknowledged is missing")
