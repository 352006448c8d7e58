"""listed: the second of two etcd groups comes back from old disks, and nothing shows it: no checkpoint had been written since, and the node has lost its own note.
So nobody runs `etcd accept-loss`, and nothing puts the groups in step again. Repositories whose records are in the first group still exist, but some are never
listed under their owners. With CONTROL=1 the operator accepts a loss for both groups all the same, and takes the cells over."""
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
s3 = S3(); conf = config([each.urls for each in groups], s3); node = Node(None, *conf); owners = [f"owner{n}" for n in range(32)]
node.p.terminate(); node.p.wait(); g.stop(); shutil.copytree(f"{TMP}/h", f"{TMP}/old"); checkpoints = dict(s3.objects); g.start(); node.start()
for owner in owners: assert node.create(f"{owner}/m", ADMIN) == 200
stop(node.p); g.stop(); shutil.rmtree(f"{TMP}/h"); shutil.copytree(f"{TMP}/old", f"{TMP}/h"); s3.objects.clear(); s3.objects.update(checkpoints); shutil.rmtree(node.data); g.start()
if os.environ.get("CONTROL"):
    for words in ("etcd accept-loss --group 1", "etcd accept-loss --group 2", "backup take-over"): assert node.cli(*words.split(), *conf)[0] == 0
node.start(); kept = [owner for owner in owners if call("GET", node.api(f"{owner}/m"), None, ADMIN)[0] == 200]; assert 0 < len(kept) < len(owners)
hidden = [owner for owner in kept if not json.loads(call("GET", f"{node.url}/api/models?author={owner}", None, ADMIN)[1])]
verdict(not hidden, f"{len(kept)} repositories exist, and {len(hidden)} of them are not listed under their owners")
