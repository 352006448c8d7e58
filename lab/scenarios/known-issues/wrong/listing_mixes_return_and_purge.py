"""An answer rests on one moment. Of a branch's two files one is purged. While a listing waits for the legacy hub, that file is uploaded again, and then the other is
purged. So one of them was there at every moment, but the listing shows neither. CONTROL=1 leaves out the second purge."""
hub = Legacy(); proxy = Proxy(hub.url); large, small = rnd(100_000, 1), b"a small file"; hub.create("ada/m"); hub.commit("ada/m", {"large": large}, {"small": small})
node = Node(proxy.url); node.purge("ada/m", large); held, go_on, answer = threading.Event(), threading.Event(), []
def hook(method, target, forward):
    if target.endswith("/small") and not held.is_set(): held.set(); go_on.wait(20)
proxy.hook = hook; reader = threading.Thread(target=lambda: answer.append(call("GET", node.api("ada/m") + "/tree/main", None, "ada"))); reader.start(); assert held.wait(20)
node.upload("ada/m", large); assert node.get("ada/m", "large") == (200, large)
if not os.environ.get("CONTROL"): node.purge("ada/m", small)
go_on.set(); reader.join(); assert answer[0][0] == 200; paths = {it["path"] for it in json.loads(answer[0][1])} & {"large", "small"}
verdict(paths, f"the listing shows {sorted(paths)}")
