"""The operator removes Ada from `lab`. She then makes a repository there by the legacy hub's own form, which gives its owner as a number.
In the control, the form gives the owner's name."""
hub = Legacy([]); stop(hub.p); hub.p = spawn(hub.p.args + ["--user=ada:ada:lab"], hub.url + "/api/models"); hub.create("lab/m"); hub.commit("lab/m", inline={"f": b"1"})
def site(method, target, headers, body):
    headers = {k: v for k, v in headers.items() if k.lower() not in ("transfer-encoding", "content-length")}
    if target == "/new": target, body = "/api/repos/create", json.dumps({"organization": "lab", "name": json.loads(body)["name"]}).encode()
    status, out, said = call(method, hub.url + target, body or None, None, headers, follow=False); return status, dict(said), out
node = Node(serve(site)); assert node.get("lab/m", "f")[0] == 200 and node.cli("org", "remove", "lab", "ada")[0] == 0
def is_made(name, **owner): call("POST", node.url + "/new", {"name": name, **owner}, "ada"); return call("GET", hub.api("lab/" + name), None, "op")[0] == 200
assert not is_made("control", organization="lab"), "control"
made = is_made("new", uid=7)
verdict(not made, f"the removed member has made lab/new: {made}")
