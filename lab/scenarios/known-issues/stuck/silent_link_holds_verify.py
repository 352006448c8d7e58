"""One of two workers' links to the legacy hub goes silent. The hub and the other worker are well. The lame worker holds its jobs of `migrate verify` for 30 s of silence, and only then
begins its 20 s of retries, so `verify` takes over a minute. Nothing is lost. The control is a link that refuses."""
def etcd_program():
    """The laboratory's etcd, which any `tessera-lab cluster up` unpacks into TESSERA_TOOLS."""
    tools = os.environ.setdefault("TESSERA_TOOLS", os.path.join(os.path.dirname(BIN), "tools")); path = f"{tools}/etcd/root/usr/bin/etcd"
    for verb in () if os.path.exists(path) else ("up", "down"): subprocess.run([BIN + "/tessera-lab", "cluster", verb, "--dir", f"{TMP}/fetch"], capture_output=True)
    return path
def quiet_port(taken=set()):
    """One below the kernel's own range, so that no outgoing connection takes it while its member is stopped."""
    while True:
        with socket.socket() as s:
            if (n := random.SystemRandom().randrange(20000, 32000)) in taken: continue
            try: s.bind(("127.0.0.1", n)); taken.add(n); return n
            except OSError: pass
def until(condition, seconds):
    end = time.time() + seconds
    while not (found := condition()) and time.time() < end: time.sleep(.05)
    return found
def ctl(urls, *words): return subprocess.run([etcd_program() + "ctl", "--endpoints", ",".join(urls), *words], capture_output=True, text=True, env={**os.environ, "ETCDCTL_API": "3"})
class Group:
    """Three real etcd members, each under `tessera etcd run`. flags(member) gives more flags for etcd."""
    def __init__(s, name, flags=lambda m: ()):
        s.name, s.flags, s.p = name, flags, {}; s.ports = {m: (quiet_port(), quiet_port()) for m in "abc"}; s.url = {m: f"http://127.0.0.1:{c}" for m, (c, _) in s.ports.items()}; s.urls = list(s.url.values())
    def disk(s, m): return f"{TMP}/{s.name}/{m}"
    def create(s):
        for m in "abc": subprocess.run([BIN + "/tessera", "etcd", "create", "--data", s.disk(m)], check=True, capture_output=True)
        return s
    def serves(s, m): return os.path.exists(f"{TMP}/{s.name}-{m}.pid")
    def pid(s, m): return int(open(f"{TMP}/{s.name}-{m}.pid").read())
    def start(s, members="abc", wait=True):
        for m in members:
            if s.serves(m): os.remove(f"{TMP}/{s.name}-{m}.pid")
            words = [f"--member={n}=http://127.0.0.1:{c},http://127.0.0.1:{p}" for n, (c, p) in s.ports.items()] + ["--data", s.disk(m), "--etcd", etcd_program(), "--pid-file", f"{TMP}/{s.name}-{m}.pid", "--", *s.flags(m)]
            s.p[m] = subprocess.Popen([BIN + "/tessera", "etcd", "run", "--group", s.name, "--name", m, *words], stdout=open(f"{TMP}/etcd-{m}.log", "ab"), stderr=subprocess.STDOUT); PROCS.append(s.p[m])
        if wait and not until(lambda: all(map(s.serves, members)), 90): raise RuntimeError("the group does not serve: " + open(f"{TMP}/etcd-{members[0]}.log").read()[-400:])
        return s
    def stop(s, members="abc"):
        for m in members: stop(s.p[m])
        time.sleep(.5)
    def status(s, m): return json.loads(ctl([s.url[m]], "endpoint", "status", "-w", "json").stdout)[0]["Status"]
def config(groups, s3, etcd=""):
    """The words that give a node these lists of members, and this bucket."""
    path = f"{TMP}/{random.getrandbits(40)}.toml"
    with open(path, "w") as f: f.write(f"partitions = 4\n[etcd]\ngroups = {json.dumps(groups)}\n{etcd}\n" + open(s3.config).read())
    os.chmod(path, 0o600); return "--config", path
class Link:
    """One node's own way to a server, until that is closed."""
    is_silent = False
    def __init__(s, url):
        s.to, s.open, s.listener = urlsplit(url).port, [], socket.create_server(("127.0.0.1", quiet_port()), backlog=512)
        s.url = f"http://127.0.0.1:{s.listener.getsockname()[1]}"; threading.Thread(target=s.accept, daemon=True).start()
    def accept(s):
        while True:
            try: near = s.listener.accept()[0]
            except OSError: return
            far = socket.create_connection(("127.0.0.1", s.to)); s.open += [near, far]
            for a, b in ((near, far), (far, near)): a.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1); threading.Thread(target=s.pump, args=(a, b), daemon=True).start()
    def pump(s, a, b):
        try:
            while data := a.recv(1 << 16):
                if not s.is_silent: b.sendall(data)
        except OSError: pass
        s.end(a, b)
    def end(s, *sockets):
        for each in sockets:
            try: each.shutdown(socket.SHUT_RDWR)
            except OSError: pass
    def refuse(s): s.end(s.listener); s.end(*s.open)
g, s3, hub = Group("g").create().start(), S3(), Legacy(); link = Link(hub.url); cfg = config([g.urls], s3)
for i in range(150): hub.create(f"ada/m{i}"); hub.commit(f"ada/m{i}", {}, {"README.md": b"%d" % i})
def node(name, legacy, *flags):
    n = Node.__new__(Node); n.port, n.admin, n.data, n.flags = quiet_port(), quiet_port(), f"{TMP}/{name}", (*cfg, "--name", name, *flags); n.url = f"http://127.0.0.1:{n.port}"; n.start(legacy); return n
gateway, sound = node("gateway", hub.url, "--roles", "gateway"), node("sound", hub.url, "--roles", "worker"); assert gateway.migrate() == 0
lame = node("lame", link.url, "--roles", "worker", "--migration-jobs", "64"); time.sleep(3)
def verify():
    began = time.time(); code, out = gateway.cli("migrate", "verify", "--json", show=False); problems = json.loads(out.splitlines()[0]).get("problems", [])
    say(f"verify: exit {code} after {time.time() - began:.0f} s, with {len(problems)} problems", problems[:1]); return code, problems
assert verify()[0] == 0, "control: with no fault it passes"
def timed():
    began = time.time(); assert verify()[0] == 0; return time.time() - began
link.is_silent = True; seconds = timed()
stop(lame.p); link = Link(hub.url); lame = node("lame", link.url, "--roles", "worker", "--migration-jobs", "64"); time.sleep(3); timed()
link.refuse(); assert timed() < 60, "control: a link that refuses costs less"
verdict(seconds < 60, f"verify took {seconds:.0f} s, although a sound worker was idle")
