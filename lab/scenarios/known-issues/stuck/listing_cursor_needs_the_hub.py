"""P10 and P52: a listing of repositories that began before `verify` passed cannot go on once the legacy hub is off, as `verify` allows.
Its next page gets a 400, which tells it to list again from the start."""
hub = Legacy(); names = [f"ada/r{i}" for i in range(6)]
for name in names: hub.create(name)
node = Node(hub.url); assert node.migrate() == 0
def page(url):
    try: status, body, headers = call("GET", url, None, "ada", timeout=20)
    except TimeoutError: return "no answer", [], None
    link = headers.get("Link"); return status, [it["id"] for it in json.loads(body)] if status == 200 else [], link and link[1:link.index(">")]
def rest(status, found, link):
    while link: status, more, link = page(link); found = found + more
    return status, sorted(found)
early = page(node.url + "/api/models?limit=2")
assert node.says_off() and rest(*early) == (200, names)
late = page(node.url + "/api/models?limit=2"); stop(hub.p)
assert rest(*late) == (200, names)
off = rest(*early); stop(node.p); node.start(); detached = rest(*early)
verdict(off == detached == (200, names), f"with the hub off: {off}; without --legacy: {detached}")
