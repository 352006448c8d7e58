# One bit flips in the inode of the logs' folder on one disk with ext4. That place fails every call from then on, but `disks list` says "Logs on 5 of 5
# disks", and the logs never move to the spare machine. When two machines are then lost, as N9 allows on that word, no node can start.
# Promise: N9; P120; docs/operate/disks.md (the logs "move by themselves, and survive the loss of any two machines"); rule 5.
# Trigger: rot in the inode of `places`. CONTROL=1 leaves the flip out.
# Cause: a place counts (`Status::read`, crates/repair/src/status.rs), and is kept by `choose`, if its DISK answers `describe`. Volumes got evidence and
# doubts, but a place that fails every call gets neither.
import ctypes, glob
CONTROL = bool(os.environ.get("CONTROL")); T0 = time.time()
def note(*a): say(f"[{time.time() - T0:5.1f}s]", *a)
def quiet_port(taken=set()):
    while True:
        with socket.socket() as s:
            if (n := random.SystemRandom().randrange(12000, 20000)) in taken: continue
            try: s.bind(("127.0.0.1", n)); taken.add(n); return n
            except OSError: pass
def until(condition, seconds, pause=.25):
    end = time.time() + seconds
    while not (found := condition()) and time.time() < end: time.sleep(pause)
    return found
def sh(*words): return subprocess.run(words, check=True, capture_output=True, text=True).stdout
class Cluster(Site):
    """docs/start/cluster.md on loopback: a group of etcd, a disk server for each machine, and one node."""
    def __init__(s):
        s.env = {**os.environ, "TESSERA_DISK_KEY": "k" * 24, "TESSERA_DISK_DELETE_KEY": "d" * 24, "TESSERA_ADMIN_TOKEN": ADMIN, "TOKIO_WORKER_THREADS": "3"}
        s.p, s.servers, s.config = {}, {}, f"{TMP}/tessera.toml"; members = {m: (quiet_port(), quiet_port()) for m in "abc"}
        s.port, s.admin = quiet_port(), quiet_port(); s.url = f"http://127.0.0.1:{s.port}"; s.env["TESSERA_ADMIN_URL"] = f"http://127.0.0.1:{s.admin}"
        with open(s.config, "w") as f: f.write(f'objects = "disks"\npartitions = 4\n[etcd]\ngroups = {json.dumps([[f"http://127.0.0.1:{c}" for c, _ in members.values()]])}\n')
        for m in members:
            sh(BIN + "/tessera", "etcd", "create", "--data", f"{TMP}/etcd-{m}")
            s.run(f"etcd-{m}", "etcd", "run", "--group", "g0", "--name", m, "--data", f"{TMP}/etcd-{m}", "--etcd", os.environ["TESSERA_TOOLS"] + "/etcd/root/usr/bin/etcd",
                  *[f"--member={n}=http://127.0.0.1:{c},http://127.0.0.1:{p}" for n, (c, p) in members.items()])
    def run(s, name, *words):
        s.p[name] = subprocess.Popen([BIN + "/tessera", *words], stdout=open(f"{TMP}/{name}.log", "ab"), stderr=subprocess.STDOUT, env=s.env); PROCS.append(s.p[name])
    def machine(s, name, folders=None, *flags):
        """Starts a machine's disk server, or starts it again."""
        if name not in s.servers:
            folders = folders or [f"{TMP}/{name}"]; s.servers[name] = [f"--listen=127.0.0.1:{quiet_port()}", *[f"--disk={it}" for it in folders], *flags]
            for it in folders: os.makedirs(it, exist_ok=True)
        s.run(name, "disk", "serve", "--config", s.config, "--machine", name, *s.servers[name])
    def node(s, *flags, wait=90):
        s.run("node", "serve", "--config", s.config, "--data", f"{TMP}/node", "--listen", f"127.0.0.1:{s.port}", "--admin-listen", f"127.0.0.1:{s.admin}", *flags)
        def ready():
            try: return call("GET", s.url + "/health/ready")[0] == 200
            except OSError: return False
        return until(ready, wait)
    def begin(s, *flags):
        assert s.node(*flags), open(f"{TMP}/node.log").read()[-600:]
        count = sum(it.startswith("--disk=") for words in s.servers.values() for it in words)
        assert until(lambda: (it := s.disks())["surveyed_at"] and len(it["disks"]) == count and it["places"] == it["wanted_places"], 60), s.disks()
        s.token = s.cli("token", "create", "ada")[1].strip(); assert s.create("ada/m", s.token) == 200
    def cli(s, *words, show=False, timeout=120):
        try: r = subprocess.run([BIN + "/tessera", *words], capture_output=True, text=True, timeout=timeout, env=s.env, stdin=subprocess.DEVNULL); code, out, err = r.returncode, r.stdout, r.stderr
        except subprocess.TimeoutExpired as e: code, out, err = None, (e.stdout or b"").decode(), (e.stderr or b"").decode()
        if show: note("$ tessera", *words, "->", "no end" if code is None else f"exit {code}", "\n    " + (err[-500:] + out[-1500:]).strip().replace("\n", "\n    "))
        return code, out
    def disks(s): return json.loads(s.cli("disks", "list", "--json")[1])
    def save(s, path, data):
        try: s.commit("ada/m", {path: data}, tok=s.token); return True
        except (AssertionError, OSError) as error: s.refusal = str(error)[:300]; return False
    def download(s, path, seconds=20):
        """The file's bytes, or what came in their place."""
        try:
            status, body, headers = call("GET", url := f"{s.url}/ada/m/resolve/main/{path}", None, s.token, follow=False, timeout=seconds)
            if status in (302, 307): status, body, _ = call("GET", urljoin(url, headers["Location"]), None, s.token, timeout=seconds)
        except OSError: return f"no answer in {seconds} s"
        return body if status == 200 else f"status {status}"
    def reads(s, path, data): return s.download(path) == data
    def copies(s, least=500_000):
        """For each large object, the files that are its copies."""
        found = {}
        for path in glob.glob(f"{TMP}/**/volumes/*/*", recursive=True):
            try: os.path.getsize(path) >= least and found.setdefault(path.split("/volumes/")[1], []).append(path)
            except OSError: pass
        return found
# The mounts are in a namespace of this process's own, and end with it. That needs root.
assert ctypes.CDLL(None).unshare(0x20000) == 0, "this case needs root"; sh("mount", "--make-rprivate", "/"); MOUNTS = []
def unmount_all():
    for it in MOUNTS: subprocess.run(["fsfreeze", "--unfreeze", it], capture_output=True)
    for p in PROCS:
        if p.poll() is None: p.kill(); p.wait()
    for it in MOUNTS: subprocess.run(["umount", "-l", it], capture_output=True)
atexit.register(unmount_all)
def drive(name, size, kind="ext4"):
    """A file system of its own. Returns the folder within it that the disk server gets."""
    os.makedirs(at := f"{TMP}/mnt/{name}"); MOUNTS.append(at)
    if kind == "tmpfs": sh("mount", "-t", "tmpfs", "-o", f"size={size}", "none", at)
    else: sh("mkfs.ext4", "-q", "-m0", "-T", "largefile4", "-J", "size=4", "-b4096", f"{TMP}/{name}.image", size); sh("mount", "-o", "loop", f"{TMP}/{name}.image", at)
    os.mkdir(f"{at}/tessera"); return f"{at}/tessera"

c = Cluster(); folder = drive("a", "20G"); image, mount = f"{TMP}/a.image", os.path.dirname(folder)
c.machine("a", [folder])
for m in "bcde": c.machine(m)
flags = "--disk-scrub-interval", "10s", "--repair-after", "12s"; c.begin(*flags); assert until(lambda: c.disks()["places"] == 5, 60)
files = {f"{n}.bin": rnd(600_000, n) for n in range(4)}; assert all(c.save(*it) for it in files.items())
c.machine("f"); time.sleep(5); stop(c.p["a"]); inode = os.stat(f"{folder}/places").st_ino; sh("umount", mount)
block, offset = re.search(r"located at block (\d+), offset (0x\w+)", sh("debugfs", "-R", f"imap <{inode}>", image)).groups()
with open(image, "r+b") as f: f.seek(at := int(block) * 4096 + int(offset, 16) + 16); byte = f.read(1)[0]; f.seek(at); f.write(bytes([byte ^ (not CONTROL)]))
sh("mount", "-o", "loop", image, mount); c.machine("a"); c.purge("ada/m", files.pop("0.bin"), c.token)
time.sleep(int(os.environ.get("WAIT", 60))); c.cli("disks", "list", show=True); status = c.disks()
if not any(it["is_place"] for it in status["disks"] if it["machine"] == "a") or status["places"] < status["wanted_places"] or status["problem"]: verdict(True, "the list does not claim that all is well")
for m in "bc": stop(c.p[m])
time.sleep(20); stop(c.p["node"]); started = c.node(*flags, wait=40); read = sum(c.reads(*it) for it in files.items()) if started else 0
verdict(read == len(files), f"the logs were said to be on {status['places']} disks, and two machines were lost; the node " + ("starts" if started else "cannot start") + f", and {read} of {len(files)} files can be read")
