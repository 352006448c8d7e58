"""saved: the kernel refuses `seccomp`, as a sandbox may. The leader's database is damaged, and a follower is restarted, far behind. Every guard stands still, the follower's from the moment
when it has forked etcd. The tripwire then covers only etcd's first thread, which here gets few turns, as on a busy machine. So the follower is stopped too late, and takes the damaged
database. If the other follower then does the same, the file reads 404. With CONTROL=1 the kernel allows `seccomp`."""
import ctypes, struct
def refuse_seccomp():
    """For this process, and all that it starts."""
    number = {"x86_64": 317, "aarch64": 277}[os.uname().machine]; load, if_equal, answer, eperm, allow = 0x20, 0x15, 0x06, 0x50001, 0x7fff0000
    steps = ctypes.create_string_buffer(struct.pack("HBBI" * 4, load, 0, 0, 0, if_equal, 0, 1, number, answer, 0, 0, eperm, answer, 0, 0, allow))
    prctl, word, no_new_privs, set_seccomp = ctypes.CDLL(None).prctl, ctypes.c_ulong, 38, 22
    assert prctl(no_new_privs, word(1), word(0), word(0), word(0)) == prctl(set_seccomp, word(2), struct.pack("HP", 4, ctypes.addressof(steps))) == 0
def starve(thread, is_done, seconds):
    """Lets one thread run for only a moment in every half second. Its signals wait for that."""
    ptrace, seize, interrupt, detach, any_thread = ctypes.CDLL(None).ptrace, 0x4206, 0x4207, 17, 0x40000000; end = time.time() + seconds
    while not is_done() and time.time() < end:
        assert ptrace(seize, thread, None, None) == ptrace(interrupt, thread, None, None) == 0, "ptrace is refused"
        status = os.waitpid(thread, any_thread)[1]; time.sleep(.5)
        ptrace(detach, thread, None, ctypes.c_void_p(0 if status >> 16 else os.WSTOPSIG(status))); time.sleep(.0002)
if not os.environ.get("CONTROL"): refuse_seccomp()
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
def until(condition, seconds, pause=.05):
    end = time.time() + seconds
    while not (found := condition()) and time.time() < end: time.sleep(pause)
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
def age(g, writes=10_500):
    """Gives a group the history of a few minutes' use, so that etcd has taken a snapshot and has dropped the start of its log."""
    def some():
        c = http.client.HTTPConnection(urlsplit(g.urls[0]).netloc, timeout=30)
        for _ in range(writes // 30): c.request("POST", "/v3/kv/deleterange", b'{"key":"bmV2ZXI="}'); c.getresponse().read()
    threads = [threading.Thread(target=some) for _ in range(30)]
    for t in threads: t.start()
    for t in threads: t.join()
T = ADMIN; g = Group("g", lambda m: ["--snapshot-count=10"]).create().start(); s3 = S3(); node = Node(None, *config([g.urls], s3)); data = rnd(1 << 20, 1)
node.create("ada/m", T); node.commit("ada/m", {"w.bin": data}, tok=T); age(g, 300)
bad = next(m for m in "abc" if (s := g.status(m))["leader"] == s["header"]["member_id"]); g.urls = [g.url[bad]]
with open(g.disk(bad) + "/etcd/member/snap/db", "r+b") as f:
    places = [m.start() for m in re.finditer(b"root/.{16}" + re.escape(bytes.fromhex(sha(data))), f.read(), re.S)]; assert places   # one is live, and any others are in free pages
    for at in places: f.seek(at + 1); f.write(b"n")
def signal_guard(m, number): os.kill(g.p[m].pid, number)
def etcd_of(m):
    """Waits until the guard has started etcd."""
    children = f"/proc/{g.p[m].pid}/task/{g.p[m].pid}/children"; pid = int(until(lambda: open(children).read(), 60, pause=.001))
    assert until(lambda: open(f"/proc/{pid}/comm").read() == "etcd\n", 10, pause=.001); return pid
def is_damaged(m): return re.search(b"rnot/.{16}" + re.escape(bytes.fromhex(sha(data))), open(g.disk(m) + "/etcd/member/snap/db", "rb").read(), re.S) is not None
m, third = (m for m in "abc" if m != bad); assert is_damaged(bad) and not is_damaged(m)
for each in bad, third: signal_guard(each, signal.SIGSTOP)
g.stop(m); g.start(m, wait=False); children = f"/proc/{g.p[m].pid}/task/{g.p[m].pid}/children"
while not open(children).read(): pass
signal_guard(m, signal.SIGSTOP); pid = etcd_of(m)
os.kill(pid, signal.SIGSTOP); age(g); os.kill(pid, signal.SIGCONT)
starve(pid, lambda: glob.glob(g.disk(m) + "/etcd/member/snap/*.snap.db") or is_damaged(m), 30)
for each in third, m: signal_guard(each, signal.SIGCONT)
assert until(lambda: is_damaged(m) or g.serves(m), 30), "the follower does not return"
verdict(not is_damaged(m), f"{sum(map(is_damaged, 'abc'))} of the three members have the damaged record")
