# Three cells, two copies. An etcd group reaches its quota, and a cell is destroyed. The cell is never taken for lost and nothing is copied anew; `cell list` goes on
# showing "One copy 0 B". `cell retire 0` is accepted, and then stays at "0% of the packs done" for as long as the group is full, and names no cause.
# Scheduled backups stop too, and `status` does not say why. (`status` does name the full group and the failing cell.)
# Promises: P107 ("a lost cell's packs are copied anew"), P61, P106; production.md: a full group "takes purges, deletions, collections and your commands".
# Trigger: a full group; the hanging `cell retire` and the backups need no other fault. CONTROL=1: the group has room. f4b1c68b has it too.
# Cause: nothing in the crate `copies`, nor in collector/src/backups, runs under `Reserve::open_to`, as regrouping does. They cannot write their leases, nor the record that would name the problem.
CONTROL, T = bool(os.environ.get("CONTROL")), ADMIN
os.environ["AWS_EC2_METADATA_DISABLED"] = "true"
def bucket(): c = S3(); c.text = open(c.config).read(); return c
def conf(*cells, groups=None, top="partitions = 16", etcd=""):
    path = f"{TMP}/{random.getrandbits(40)}.toml"
    with open(path, "w") as f: f.write((f"{top}\n[etcd]\ngroups = {json.dumps(groups)}\n{etcd}\n" if groups else "") + "".join(getattr(c, "text", c) for c in cells))
    os.chmod(path, 0o600); return path
def GONE(method, target): return 404, {}, b"<Error><Code>NoSuchBucket</Code></Error>"
def run(n, *words, limit=60, show=True):
    """A command's exit code and output. The code is None if it had to be killed."""
    began = time.time(); p = subprocess.Popen([BIN + "/tessera", *words], stdout=subprocess.PIPE, stderr=subprocess.STDOUT, text=True, env={**os.environ, "TOKIO_WORKER_THREADS": "2", "TESSERA_ADMIN_TOKEN": ADMIN, **({"TESSERA_ADMIN_URL": f"http://127.0.0.1:{n.admin}"} if n else {"TESSERA_DATA": TMP + "/operator"})})
    try: said, code = p.communicate(timeout=limit)[0], p.returncode
    except subprocess.TimeoutExpired: p.kill(); said, code = p.communicate()[0], None
    if show: say("$ tessera", *words, f"-> exit {code} after {time.time() - began:.0f} s\n   ", said.strip()[-1100:].replace("\n", "\n    "))
    return code, said
a, b, c = bucket(), bucket(), bucket(); g = Group("g1", "--quota-backend-bytes=8000000"); n = Node(None, "--config", conf(a, b, c, groups=[g.urls]), "--backup-interval", "20s")
assert n.create("ada/m", T) == 200; n.commit("ada/m", {f"{i}.bin": rnd(100_000, i) for i in range(12)}, tok=T); assert run(n, "cell", "copies", "2", "--lost-after", "10s")[0] == 0
for i in range(0 if CONTROL else 2000):
    try: n.commit("ada/m", inline={f"{i}/{j}": os.urandom(1500) for j in range(50)}, tok=T); time.sleep(.05)
    except AssertionError as e: assert e.args[0][1] == 507, e; break
a.hook = GONE; is_lost = bool(until(lambda: "LOST" in run(n, "cell", "list", show=False)[1] or time.sleep(2), 90))
code = run(n, "cell", "retire", "0", limit=60)[0]; run(n, "cell", "list"); run(n, "status")
verdict(is_lost and code == 0, f"taken for lost within 90 s: {is_lost}; exit code of `cell retire 0` after at most 60 s: {code}")
