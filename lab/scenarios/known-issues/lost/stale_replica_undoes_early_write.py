"""kept: before `migrate start`, a gateway acknowledges a commit to a side branch. During the migration the legacy hub gives that branch's
older head, both in its list of refs and when it is asked for the branch alone. That is just what it would say if the owner had reset the
branch directly, which is allowed before the start. So the repository switches with the branch rolled back, and the commit reads only by
its id. The control is a hub whose list alone is stale."""
old, new = rnd(100_000, 1), rnd(100_000, 2)
def reads_right(tag, routes):
    hub = Legacy(); hub.data = f"{TMP}/{tag}-hub"; stop(hub.p); hub.start(); proxy = Proxy(hub.url); node = Node(proxy.url, data=tag)
    assert hub.create("ada/m") == 200; hub.commit("ada/m", {"a.bin": old}); assert hub.branch("ada/m", "side") == 200
    stale = {"/api/models/ada/m" + route: json.loads(call("GET", hub.api("ada/m") + route)[1]) for route in routes}
    node.commit("ada/m", {"a.bin": new}, branch="side")
    proxy.hook = lambda method, target, forward: js(stale[path]) if (path := urlsplit(target).path) in stale else None
    node.cli("migrate", "start", show=False); node.cli("migrate", "wait", "--timeout", "10s", show=False)
    proxy.hook = lambda *a: None; is_right = node.get("ada/m", "a.bin", "side") == (200, new)
    if not is_right: node.cli("migrate", "verify")
    stop(node.p); stop(hub.p); return is_right
assert reads_right("control", ["/refs"]), "control"
is_right = reads_right("both", ["/refs", "/revision/side"])
verdict(is_right, f"with both routes stale, the side branch {'kept' if is_right else 'lost'} its acknowledged commit")
