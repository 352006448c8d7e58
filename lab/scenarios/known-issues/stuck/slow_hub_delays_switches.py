"""A migration of twelve small repositories, beside users who keep reading. The legacy hub takes 100 ms for every request, however many it is sent, but was quick for the first reads.
Workers take that for a queue of their own making, and all their jobs share half a request. None switches in 30 s. With CONTROL=1 the hub has been as slow from the start, and they all do."""
hub = Legacy(); proxy = Proxy(hub.url); names = [f"ada/m{n}" for n in range(12)]
for name in names:
    hub.create(name)
    for n in range(20): hub.commit(name, inline={f"{n}.txt": f"{name} {n}".encode()})
hub.create("bob/read", "bob"); hub.commit("bob/read", inline={"a.txt": b"a"}, tok="bob")
def slow(*_): time.sleep(.1)
if os.environ.get("CONTROL"): proxy.hook = slow
node = Node(proxy.url); reading = True
def read():
    while reading: call("HEAD", f"{node.url}/bob/read/resolve/main/a.txt", token="bob", follow=False)
readers = [threading.Thread(target=read, daemon=True) for _ in range(8)]
for reader in readers: reader.start()
time.sleep(3); proxy.hook = slow
def metric(name): return float(re.search(rf"^tessera_migration_{name} (\S+)", call("GET", f"http://127.0.0.1:{node.admin}/metrics", token=ADMIN)[1].decode(), re.M)[1])
node.cli("migrate", "start", "--account", "ada", show=False); began = time.time()
while time.time() < began + float(os.environ.get("SECONDS_GIVEN", 30)) and metric("switches_total") < len(names): time.sleep(.5)
switches, window, took, reading = metric("switches_total"), metric("request_window"), time.time() - began, False
for reader in readers: reader.join()
verdict(switches > 0, f"{switches:.0f} of {len(names)} repositories have switched in {took:.0f} s, and the window has {window:.1f} requests")
