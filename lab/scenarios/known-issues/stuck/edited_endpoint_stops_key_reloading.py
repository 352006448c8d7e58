"""A cell's `endpoint` is edited in the settings, for the next restart (a new name for the same service). Later its key is changed as docs/operate/grow.md says. The node keeps the old key
and logs nothing, so revoking it makes downloads fail. Breaks N51. A small regression: 673b733c holds.

Trigger: plain use. grow.md now says that a section is known by its `bucket` and `endpoint`, but nothing tells the operator that a section matches no open cell.
Cause: `S3Bucket::reload_keys` (crates/objects/src/s3.rs) returns Ok(false) for another address, and `Objects::reload_keys` reports no section that nothing took. The control keeps the endpoint."""
class Keyed(S3):
    """A bucket that, like any real one, answers only its own access keys."""
    def __init__(s, key):
        super().__init__(); s.keys, s.refused, inner = {key}, [], re.search(r'endpoint = "(.*)"', open(s.config).read())[1]
        def handle(method, target, headers, body):
            used = re.search(r"Credential=([^/]+)/", headers["Authorization"])[1]
            if used not in s.keys: s.refused.append(used); return 403, {}, b"<Error><Code>InvalidAccessKeyId</Code></Error>"
            status, data, answer = call(method, inner + target, body or None, None, {k: v for k, v in headers.items() if k.lower() == "range"}); return status, dict(answer), data
        s.url = serve(handle)
    def section(s, key): return f'[[cells]]\nbucket = "b"\nendpoint = "{s.url}"\naccess_key_id = "{key}"\nsecret_access_key = "secret-of-{key}"\n'
def private(name, text):
    with open(f"{TMP}/{name}.new", "w") as f: f.write(text)
    os.chmod(f"{TMP}/{name}.new", 0o600); os.rename(f"{TMP}/{name}.new", f"{TMP}/{name}"); return f"{TMP}/{name}"
def read(node, path):
    try: return call("GET", f"{node.url}/ada/m/resolve/main/{path}", timeout=20)[:2]
    except OSError: return "nothing in 20 s", b""
T, cell, w = ADMIN, Keyed("old"), rnd(500_000, 1); node = Node(None, "--config", private("node.toml", cell.section("old"))); assert node.create("ada/m", T) == 200; node.commit("ada/m", {"w.bin": w}, tok=T)
stop(node.p); node.start(); cell.keys.add("new"); private("node.toml", cell.section("new").replace("127.0.0.1", "127.0.0.1" if os.environ.get("CONTROL") else "localhost")); time.sleep(8); cell.keys.remove("old")
warned = "old keys" in open(f"{TMP}/log").read(); status, body = read(node, "w.bin")
verdict(body == w or warned, f"the log warned: {warned}; after the old key was revoked, a download answers {status} with {len(body)} of {len(w)} bytes")
