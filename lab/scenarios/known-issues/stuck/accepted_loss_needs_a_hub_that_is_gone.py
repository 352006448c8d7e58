"""stuck: `verify` has passed, and the legacy hub has been turned off for good, as it allowed. The second of two etcd groups then comes back from disks of the
time when repositories were copied but had not switched, and the operator accepts the loss. The takeover withdraws the verdict, so no node serves without the
hub, and `migrate detach --unverified` is refused. The runbook's way out needs an empty hub at the old address. With CONTROL=1 the old disks are of after the switch."""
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
def config(groups, s3, etcd=""):
    """The words that give a node these lists of members, and this bucket."""
    path = f"{TMP}/{random.getrandbits(40)}.toml"
    with open(path, "w") as f: f.write(f"partitions = 4\n[etcd]\ngroups = {json.dumps(groups)}\n{etcd}\n" + open(s3.config).read())
    os.chmod(path, 0o600); return "--config", path
groups = [Group(n).create().start(wait=False) for n in "gh"]; g = groups[1]
assert until(lambda: all(each.serves(m) for each in groups for m in "abc"), 90)
hub = Legacy(); names = [f"ada/m{n}" for n in range(8)]; data = rnd(200_000, 1)
for name in names: hub.create(name); hub.commit(name, {"w.bin": data})
s3 = S3(); conf = config([each.urls for each in groups], s3); node = Node(hub.url, *conf); assert node.migrate(*([] if os.environ.get("CONTROL") else ["--no-switch"])) == 0
node.p.terminate(); node.p.wait(); g.stop(); shutil.copytree(f"{TMP}/h", f"{TMP}/old"); g.start(); node.start(hub.url)
assert node.migrate() == 0 and node.says_off(); stop(hub.p)
for n in range(8): assert node.create(f"new/m{n}", ADMIN) == 200
node.p.terminate(); node.p.wait(); g.stop(); shutil.rmtree(f"{TMP}/h"); shutil.copytree(f"{TMP}/old", f"{TMP}/h"); g.start()
assert node.cli("etcd", "accept-loss", "--group", "2", *conf)[0] == 0 and node.cli("backup", "take-over", *conf)[0] == 0
def state(label):
    def status(*request):
        try: return call(*request, ADMIN, timeout=20)[0]
        except OSError: return "no answer"
    from concurrent.futures import ThreadPoolExecutor
    *reads, made = ThreadPoolExecutor(9).map(lambda it: status(*it), [("GET", f"{node.url}/{name}/resolve/main/w.bin", None) for name in names] + [("POST", node.url + "/api/repos/create", {"name": "m", "organization": label})])
    say(label, "--legacy: reads get", reads, "and a new repository", made); return made == 200
node.start(hub.url); with_hub = state("with"); node.cli("migrate", "detach", "--unverified"); stop(node.p)
try: node.start(); without = state("without")
except RuntimeError as error: without = False; say(str(error)[-300:], open(f"{TMP}/log").read()[-400:])
verdict(with_hub or without, f"a repository can be made with --legacy: {with_hub}, and without: {without}")
