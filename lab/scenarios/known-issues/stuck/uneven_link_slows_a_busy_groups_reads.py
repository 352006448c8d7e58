# A gateway's link to a busy etcd group adds 0 to 150 ms each way, at random. Its reads take up to 3 s, where 0.4 needs under one.
# Promise: none gives a time; this is a delay that 0.4 does not have. Trigger: one fault, beside 16 committers at another gateway. CONTROL=1 leaves the link alone.
# Cause: crates/metadata/src/etcd/congestion.rs counts slow reads once any member was seen 8 revisions behind. An uneven link makes a sound member look so, and the node then rests for up to 2 s between batches.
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
import queue
class Way:
    """A link that holds each piece for up to `delay` seconds, and no limit of bandwidth."""
    def __init__(s, to):
        s.to, s.delay, s.listener = to, 0, socket.create_server(("127.0.0.1", quiet_port())); s.url = f"http://127.0.0.1:{s.listener.getsockname()[1]}"; later(s.accept)
    def accept(s):
        while True:
            near = s.listener.accept()[0]
            try: far = socket.create_connection(("127.0.0.1", s.to))
            except OSError: near.close(); continue
            for a, b in ((near, far), (far, near)): a.setsockopt(6, socket.TCP_NODELAY, 1); q = queue.Queue(); later(s.take, a, q); later(s.give, q, b)
    def take(s, a, q):
        try:
            while data := a.recv(1 << 16): q.put((time.time() + s.delay * random.random(), data))
        except OSError: pass
        q.put(None)
    def give(s, q, b):
        try:
            while it := q.get(): time.sleep(max(0, it[0] - time.time())); b.sendall(it[1])
            b.shutdown(socket.SHUT_RDWR)
        except OSError: pass
def later(f, *a): t = threading.Thread(target=f, args=a, daemon=True); t.start(); return t
T, PATIENCE = ADMIN, 30
g = Group("g").create().start(); ways = {m: Way(g.ports[m][0]) for m in "abc"}; s3 = S3()
node = Node(None, *config([[w.url for w in ways.values()]], s3)); node.create("ada/m", T); node.commit("ada/m", {}, {"f": b"0"}, tok=T); time.sleep(2)
other, wrote = Node(None, *config([g.urls], s3), data="other"), []
done = []
def write(i):
    other.create(f"bob/w{i}", T)
    while not done: other.commit(f"bob/w{i}", {}, {"f": os.urandom(9)}, tok=T); wrote.append(1)
for i in range(int(os.environ.get("WRITERS", 16))): later(write, i)
if not os.environ.get("CONTROL"):
    for w in ways.values(): w.delay = .15
times = {}
def read(i):
    began = time.time()
    try: times[i] = (call("GET", node.url + "/ada/m/resolve/main/f", None, T, timeout=PATIENCE)[:2] == (200, b"0")) and time.time() - began
    except OSError: times[i] = None
readers = [time.sleep(.5) or later(read, i) for i in range(100)]                   # two reads a second
for t in readers: t.join()
done = sorted(t for t in times.values() if t); say("seconds:", [t and round(t, 1) for _, t in sorted(times.items())])
time.sleep(2); say("commits elsewhere:", len(wrote)); late = 100 - sum(t < 1.5 for t in done); verdict(not late, f"{late} of 100 reads had no answer within 1.5 s, and the median took {done[len(done) // 2]:.2f} s")
