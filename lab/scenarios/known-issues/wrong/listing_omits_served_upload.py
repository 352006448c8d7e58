"""Before the switch, a gateway dies after it has stored an upload and before the legacy hub has. The object is served, but not listed."""
hub = Legacy(); repo = "ada/m"; hub.create(repo); data = rnd(300000, 1); proxy = Proxy(hub.url); node = Node(proxy.url)
def has():
    b = call("POST", f"{node.url}/{repo}.git/info/lfs/objects/batch", {"operation": "download", "objects": [{"oid": sha(data), "size": len(data)}]}, "ada")[1]
    return "actions" in json.loads(b)["objects"][0]
reached, go = threading.Event(), threading.Event()
def hook(method, target, forward):
    if method == "PUT": reached.set(); go.wait(30); return js({}, 500)
proxy.hook = hook
def upload():
    try: node.upload(repo, data)
    except Exception as e: say("upload:", repr(e)[:100])
t = threading.Thread(target=upload); t.start(); assert reached.wait(10); time.sleep(1); stop(node.p); go.set(); t.join(); node.start(proxy.url)
a = has(); listed = sha(data).encode() in call("GET", node.api(repo) + "/lfs-files", None, "ada")[1]; b = has()
verdict(a == listed == b, f"served {a}, listed {listed}, served {b}")
