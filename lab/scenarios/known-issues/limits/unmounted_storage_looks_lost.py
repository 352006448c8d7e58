"""The legacy hub's storage answers 404 for every file, as when its disk is not mounted. The waiver `missing-file` then gives up a sound file.
In the control it answers 503, and the waiver is refused."""
hub = Legacy(); proxy = Proxy(hub.url)
for seed, repo in enumerate(("ada/m", "ada/other")): hub.create(repo); hub.commit(repo, {"w.bin": rnd(100_000, seed)})
def is_waived(status):
    proxy.hook = lambda *_: None; node = Node(proxy.url, "--roles", "gateway", data=f"node-{status}")
    assert node.cli("migrate", "start", "--no-switch", "--repository", "ada/m")[0] == 0; stop(node.p)
    proxy.hook = lambda method, target, forward: (status, {}, b"") if target.startswith("/storage/") else None
    node.flags = (); node.start(proxy.url)
    while "w.bin" not in node.cli("migrate", "status", "ada/m", "--json", show=False)[1]: time.sleep(1)
    code = node.cli("migrate", "waive", "ada/m", "missing-file")[0]; stop(node.p); return code == 0
assert not is_waived(503), "control"
waived = is_waived(404)
verdict(not waived, f"a sound file was given up: {waived}")
