"""A cleanup lists the large files before the switch, and picks an old checkpoint. After the switch, the trainer commits those bytes as `best.bin`.
The purge takes `best.bin`, since nothing is recorded of a listing that the legacy hub answers. In the control, the listing comes after the switch."""
hub = Legacy(); old, new = rnd(100_000, 1), rnd(100_000, 2)
for repo in ("ada/m", "ada/control"): hub.create(repo); hub.commit(repo, {"step-1.bin": old}); hub.commit(repo, {"step-2.bin": new}, delete=["step-1.bin"])
node = Node(hub.url)
def pick(repo): return [it["fileOid"] for it in json.loads(call("GET", node.api(repo) + "/lfs-files", None, "ada")[1]) if it["filename"] == "step-1.bin"]
def purge(repo, doomed):
    assert doomed == [sha(old)]; node.commit(repo, {"best.bin": old})
    return call("POST", node.api(repo) + "/lfs-files/batch", {"deletions": {"sha": doomed, "rewriteHistory": False}}, "ada")[0], node.get(repo, "best.bin")[0]
early = pick("ada/m"); assert node.migrate() == 0
assert purge("ada/control", pick("ada/control")) == (409, 200), "control"
purged, read = purge("ada/m", early)
verdict(read == 200, f"the purge gets {purged}, and a read of best.bin then {read}")
