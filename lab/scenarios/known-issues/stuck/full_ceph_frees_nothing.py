"""P42 and the runbook say that a full store refuses uploads with a 507, and that a purge and a collection make room. But a Ceph that has reached its full ratio
refuses nothing: it holds every write. So an upload hangs, and is then told to try again, and no collection frees the space of a purged file.

A bucket's quota is answered properly. The control is the same purge and collection before Ceph is full."""
import glob
root = os.environ.setdefault("TESSERA_TOOLS", os.path.join(os.path.dirname(BIN), "tools")) + "/ceph/root"
def lab(*words): return subprocess.run([BIN + "/tessera-lab", "cluster", *words, "--dir", TMP + "/cluster"], capture_output=True, text=True, env={**os.environ, "TESSERA_GC_INTERVAL": "0s", "TESSERA_GC_MAX_DELETE": "unlimited"}).stdout
def ceph(*words):
    libraries = ":".join(found for pattern in ("lib/*-linux-gnu", "usr/lib/*-linux-gnu", "usr/lib/*-linux-gnu/ceph", "usr/lib") for found in glob.glob(f"{root}/{pattern}"))
    env = {"CEPH_CONF": TMP + "/cluster/run/cell-0.conf", "LD_LIBRARY_PATH": libraries}
    return subprocess.run([root + "/usr/bin/python3", "-I", root + "/usr/bin/ceph", *words], env=env, capture_output=True, text=True, check=True).stdout
atexit.register(lab, "down")
up = json.loads(lab("up", "--json", "--etcd-groups", "1", "--nodes", "1", "--monitors", "1", "--osds", "3", "--osd-gib", "2", "--osd-grace-seconds", "20"))
node = Node.__new__(Node); node.url, node.admin, ADMIN = up["gateways"][0], urlsplit(up["admin_url"]).port, up["admin_token"]
def freed_by_purge(repo):
    node.purge(repo, files[repo], ADMIN); freed = 0
    for _ in range(2):
        try: done = subprocess.run([BIN + "/tessera", "gc", "run", "--grace", "0s", "--json", "--quiet"], env={"TESSERA_ADMIN_TOKEN": ADMIN, "TESSERA_ADMIN_URL": up["admin_url"]}, capture_output=True, text=True, timeout=80)
        except subprocess.TimeoutExpired: say("gc has not ended in 80 s"); continue
        say("gc:", done.returncode, done.stdout[:500], done.stderr[:300]); freed += 0 if done.returncode else json.loads(done.stdout)["freed_bytes"]
    return freed >> 20
files = {repo: rnd(20 << 20, repo) for repo in ("ada/control", "ada/m")}; assert node.create("ada/new", ADMIN) == 200
for repo, data in files.items(): assert node.create(repo, ADMIN) == 200; node.commit(repo, {"w.bin": data}, tok=ADMIN)
assert freed_by_purge("ada/control") >= 19, "control"
for name, ratio in (("nearfull", ".0001"), ("backfillfull", ".0002"), ("full", ".0003")): ceph("osd", f"set-{name}-ratio", ratio)
while "3 full osd" not in ceph("health"): time.sleep(1)
time.sleep(3); answer = ["no answer in 170 s"]; data = rnd(3 << 20, 1)
def upload():
    batch = call("POST", node.url + "/ada/new.git/info/lfs/objects/batch", {"operation": "upload", "objects": [{"oid": sha(data), "size": len(data)}]}, ADMIN)
    began = time.time(); status, said, _ = call("PUT", json.loads(batch[1])["objects"][0]["actions"]["upload"]["href"], data, timeout=170); answer[0] = status; say(status, said, time.time() - began)
uploading = threading.Thread(target=upload); uploading.start(); freed = freed_by_purge("ada/m"); uploading.join()
verdict(answer[0] == 507 and freed >= 19, f"on a full Ceph an upload gets {answer[0]}, and two collections free {freed} MiB of a purged file's 20")
