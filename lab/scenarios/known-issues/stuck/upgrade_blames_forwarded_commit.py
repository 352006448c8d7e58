"""Version 0.1 purges a file before `migrate start`, and then forwards a commit of another file. After an upgrade that repository is blocked as `pushed-after-purge`,
although nobody has pushed directly. In its twin the same commit is made on the legacy hub and names the purged file again, so that one must be blocked."""
hub = Legacy(); weights = rnd(9000, 1)
for repo in ("ada/m", "ada/twin"): hub.create(repo); hub.commit(repo, {"w.bin": weights})
time.sleep(1)                                                                         # the hub's dates are whole seconds
BIN = OLD; node = Node(hub.url); node.purge("ada/m", weights); node.purge("ada/twin", weights)
node.commit("ada/m", inline={"a.txt": b"a"}, title="Add"); hub.commit("ada/twin", {"w.bin": weights}, {"a.txt": b"a"}, title="Add")
def shown(repo):
    newest = json.loads(call("GET", hub.api(repo) + "/commits/main", None, "op")[1])[0]
    return {k: v for k, v in newest.items() if k not in ("id", "date")}, call("GET", hub.api(repo) + "/tree/main", None, "op")[1]
assert shown("ada/m") == shown("ada/twin"), "the hub tells them apart"
node.p.terminate(); node.p.wait(); BIN = NEW; node.start(hub.url); node.cli("migrate", "start", show=False)
def is_blocked(repo):
    for _ in range(600):
        status = node.cli("migrate", "status", repo, "--json", show=False)[1]
        if "pushed-after-purge" in status or '"switched"' in status: return "pushed-after-purge" in status
        time.sleep(.1)
    raise RuntimeError(status)
assert is_blocked("ada/twin"), "control"
blocked = is_blocked("ada/m")
verdict(not blocked, "a repository that nobody pushed to directly is " + ("blocked" if blocked else "not blocked"))
