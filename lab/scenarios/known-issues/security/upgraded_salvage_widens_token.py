"""The legacy hub refuses ada's token in one of her private repositories, which `whoami` does not say. An earlier release copies them with `--no-switch`. The store is upgraded, and `verify` passes,
with a note that it knows only the token's hash. The hub then loses that repository, and it is salvaged. The token now reads it. With CONTROL=1 there is no upgrade."""
hub = Legacy(); hub.create("bob/other", "bob"); repo = "ada/r22"
for number in range(40): hub.create(f"ada/r{number}", private=True)
hub.commit(repo, inline={"a": b"secret"}); legacy_id = json.loads(call("GET", hub.api(repo), None, "op")[1])["_id"]
def limited(method, target, headers, body):
    if headers.get("Authorization") == "Bearer ada" and re.search(f"/{repo}\\b", target): return js({"error": "Repository not found"}, 404, X_Error_Code="RepoNotFound")
    status, out, more = call(method, hub.url + target, body or None, None, {k: v for k, v in headers.items() if k.lower() != "transfer-encoding"}, follow=False); return status, dict(more), out
front = serve(limited); show = lambda: call("GET", node.url + "/api/whoami-v2", None, "ada")[0]
BIN = NEW if os.environ.get("CONTROL") else OLD; node = Node(front); assert show() == 200 and node.migrate("--no-switch") == 0; stop(node.p)
BIN = NEW; node.start(front); node.cli("migrate", "verify")
assert call("DELETE", hub.url + "/api/repos/delete", {"name": "r22", "organization": "ada"}, "op")[0] == 200; assert node.cli("migrate", "salvage", "models/" + repo, legacy_id, "--accept-loss")[0] == 0
status, body = node.get(repo, "a"); verdict(body != b"secret", f"the token's read of the salvaged repository gets {status}")
