# After the switch, the hub takes ONE repository from a member (a resource group, say). At his next request there, his token loses EVERY private repository, with
# a 404: the organisation's others, his own, and those that he made in Tessera. He cannot create one either. The hub still lets him into all but that one.
# `verify` then releases the hub, and says only "No token yet". REFUSE=403 takes just his right to write there, with the same result.
# Promise: P10, P95; rule 10 ("its answer for that token and that repository decides ... locks nobody out"); tokens.md ("refused there loses the right").
# Trigger: plain use. A proxy adds the restriction to the stand-in. CONTROL=1 leaves it out. 673b733c keeps him working (in the refused one too) until `verify`.
# Cause: `heed_refusal` in rights/rechecks.rs examines the token with that repository, `probe_owner` combines mixed answers to `Role::Limited`, and a token with
#   `RightsAccuracy::Unknown` has no rights in any switched repository. Nothing blocks, since they have switched already, and the hub is not asked about the others.
hub = Legacy.__new__(Legacy); hub.port = port(); hub.url = f"http://127.0.0.1:{hub.port}"; refusal = None; weights = rnd(30_000, 1)
hub.p = spawn([BIN + "/tessera-lab", "legacy-hub", "--listen", f"127.0.0.1:{hub.port}", "--operator-token", "op", "--data", TMP + "/legacy", "--user", "ada:ada:lab", "--user", "bob:bob:lab"], hub.url + "/api/models")
for repo in ("lab/a", "lab/b", "lab/secret", "bob/own"): assert hub.create(repo, "bob", private=True) == 200; hub.commit(repo, {"w.bin": weights}, tok="bob")
def handle(method, target, headers, body):
    if refusal and headers.get("Authorization") == "Bearer bob" and "/lab/secret" in target and (refusal == 404 or b'"upload"' in body): return js({"error": "not for you"}, refusal)
    st, b, h = call(method, hub.url + target, body or None, None, {k: v for k, v in headers.items() if k.lower() != "transfer-encoding"}, follow=False); return st, dict(h), b
def works(repo):
    try: node.commit(repo, inline={"config.json": os.urandom(8)}, tok="bob"); return node.get(repo, "w.bin", tok="bob") == (200, weights)
    except AssertionError: return False
node = Node(serve(handle), "--legacy-token-lifetime", "2s"); assert works("lab/a") and node.migrate() == 0
assert node.create("bob/born-here", "bob", private=True) == 200; node.commit("bob/born-here", {"w.bin": weights}, tok="bob")
others = ("lab/a", "lab/b", "bob/own", "bob/born-here"); assert all(map(works, others))
refusal = None if os.environ.get("CONTROL") else int(os.environ.get("REFUSE", 404)); time.sleep(5); works("lab/secret"); time.sleep(10)
lost = [repo for repo in others if not works(repo)]
verdict(not lost, f"the hub refuses him lab/secret alone, and Tessera also {lost}")
