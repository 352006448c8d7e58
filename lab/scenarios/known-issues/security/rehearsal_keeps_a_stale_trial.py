"""ada's token is tried on her copies, and is then limited on the hub, which `whoami` does not say. The hub's operator token is changed, `verify` passes with a note on that token, and a copy is salvaged.
The token reads it. With CONTROL=1 the operator's token stays."""
class Hub(Legacy):
    op = "op"
    def start(s): s.p = spawn([NEW + "/tessera-lab", "legacy-hub", "--listen", f"127.0.0.1:{s.port}", "--operator-token", s.op, "--user", "ada:ada", "--user", "bob:bob", "--data", s.data], s.url + "/api/models")
is_limited = False; hub = Hub(); hub.create("bob/other", "bob"); repo = "ada/r22"
for number in range(40): hub.create(f"ada/r{number}", private=True)
hub.commit(repo, inline={"a": b"secret"}); legacy_id = json.loads(call("GET", hub.api(repo), None, "op")[1])["_id"]
def limited(method, target, headers, body):
    if is_limited and headers.get("Authorization") == "Bearer ada" and re.search(f"/{repo}\\b", target): return js({"error": "Repository not found"}, 404, X_Error_Code="RepoNotFound")
    status, out, more = call(method, hub.url + target, body or None, None, {k: v for k, v in headers.items() if k.lower() != "transfer-encoding"}, follow=False); return status, dict(more), out
front = serve(limited); show = lambda: call("GET", node.url + "/api/whoami-v2", None, "ada")[0]
BIN = os.environ.get("EARLIER", NEW); node = Node(front, "--legacy-token-lifetime", "3s"); assert show() == 200 and node.migrate("--no-switch") == 0; stop(node.p)
BIN = NEW; node.start(front)
for _ in range(6): assert show() == 200; time.sleep(1)
stop(node.p); is_limited = True; node.start(front)
if not os.environ.get("CONTROL"): stop(node.p); stop(hub.p); hub.op = "op2"; hub.start(); node.start(front, "op2")
code, out = node.cli("migrate", "verify")
assert call("DELETE", hub.url + "/api/repos/delete", {"name": "r22", "organization": "ada"}, hub.op)[0] == 200; assert node.cli("migrate", "salvage", "models/" + repo, legacy_id)[0] == 0
status, body = node.get(repo, "a"); verdict(body != b"secret", f"verify exits with {code}, and the token's read of the salvaged repository gets {status}")
