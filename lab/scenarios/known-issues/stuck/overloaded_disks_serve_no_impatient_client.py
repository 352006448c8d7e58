# Four disks that move 5 MB/s are offered twice what they can carry, in files of 2 MB, by clients who give up after 10 s. Almost nothing finishes.
# Promise: past capacity, work goes on at a steady rate. Trigger: plain overload. CONTROL=1 offers half of their capacity.
# Cause: a disk's queue goes by arrival, so each call gets its turn just as its client leaves (journal/congested-groups.md).
import glob
ETCD = os.environ["TESSERA_TOOLS"] + "/etcd/root/usr/bin/etcd"
ENV = {"TESSERA_ADMIN_TOKEN": ADMIN, "TESSERA_DISK_KEY": "k" * 8 + "0123456789abcdef", "TESSERA_DISK_DELETE_KEY": "d" * 8 + "0123456789abcdef", "TOKIO_WORKER_THREADS": "2"}
def start(name, *cmd, env={}, before=None):
    p = subprocess.Popen(cmd, stdout=open(f"{TMP}/{name}.log", "ab"), stderr=subprocess.STDOUT, env={**os.environ, **ENV, **env}, start_new_session=True, preexec_fn=before); PROCS.append(p); return p
def kill_groups():
    for p in PROCS:
        try: os.killpg(p.pid, signal.SIGKILL)
        except OSError: pass
    for f in glob.glob(f"{TMP}/*.pid"):
        try:
            pid = int(open(f).read())
            if TMP.encode() in open(f"/proc/{pid}/cmdline", "rb").read(): os.kill(pid, signal.SIGKILL)
        except (OSError, ValueError): pass
    for p in PROCS: p.wait()
atexit.register(kill_groups)
def until(test, seconds, what):
    end = time.time() + seconds
    while time.time() < end:
        try:
            if r := test(): return r
        except (OSError, http.client.HTTPException): pass
        time.sleep(.1)
    raise RuntimeError("timed out: " + what)
class Gateway(Site):
    def __init__(s, cluster, name, *flags, env={}, before=None):
        s.port, s.admin, s.s3, s.name = port(), port(), port(), name; s.url = f"http://127.0.0.1:{s.port}"; s.env, s.before = env, before
        s.cmd = [BIN + "/tessera", "serve", "--name", name, "--config", cluster.config, "--data", f"{TMP}/{name}", "--listen", f"127.0.0.1:{s.port}", "--admin-listen", f"127.0.0.1:{s.admin}", "--s3-listen", f"127.0.0.1:{s.s3}", *flags]; s.start()
    def start(s): s.p = start(s.name, *s.cmd, env={"TESSERA_CREATE_STORE": "true", **s.env}, before=s.before)
    def ready(s, seconds=90): until(lambda: call("GET", s.url + "/health/ready")[0] == 200, seconds, s.name); return s
    cli = Node.cli
    def token(s, user): return s.cli("token", "create", user, show=False)[1].strip()
class Cluster:
    """One etcd group of three, and disk servers, as in docs/start/cluster.md."""
    def __init__(s, disks=4, partitions=16, disk_env=lambda n: {}, disk_before=lambda n: None, disk_flags=(), etcd_before=None):
        urls = [(f"http://127.0.0.1:{port()}", f"http://127.0.0.1:{port()}") for _ in range(3)]; s.config = f"{TMP}/tessera.toml"; s.etcd_urls = [u for u, _ in urls]
        with open(s.config, "w") as f: f.write(f'objects = "disks"\npartitions = {partitions}\n[etcd]\ngroups = [{json.dumps(s.etcd_urls)}]\n')
        s.guards = []
        for n in range(3):
            subprocess.run([BIN + "/tessera", "etcd", "create", "--data", f"{TMP}/e{n}"], check=True, capture_output=True)
            s.guards.append(start(f"e{n}", BIN + "/tessera", "etcd", "run", "--data", f"{TMP}/e{n}", "--group", "g0", "--name", f"e{n}", "--etcd", ETCD, "--pid-file", f"{TMP}/e{n}.pid", *[f"--member=e{m}={c},{p}" for m, (c, p) in enumerate(urls)], before=etcd_before))
        s.disk_env, s.disk_before, s.disk_flags, s.disk_ports, s.disk_admin, s.disks = disk_env, disk_before, disk_flags, {}, {}, {}
        for n in range(disks): s.start_disk(n)
    def start_disk(s, n):
        os.makedirs(f"{TMP}/d{n}", exist_ok=True); s.disk_ports.setdefault(n, port()); s.disk_admin.setdefault(n, port())
        s.disks[n] = start(f"d{n}", BIN + "/tessera", "disk", "serve", "--config", s.config, "--machine", f"m{n}", "--disk", f"{TMP}/d{n}", "--listen", f"127.0.0.1:{s.disk_ports[n]}", "--admin-listen", f"127.0.0.1:{s.disk_admin[n]}", *s.disk_flags, env=s.disk_env(n), before=s.disk_before(n))
    def etcd_pids(s): return [int(open(f"{TMP}/e{n}.pid").read()) for n in range(3)]
import asyncio, collections
E=lambda k,d: type(d)(os.environ.get(k,d))
RATE, SIZE, GIVE_UP, SPAN = 5_000_000, E("SIZE",2_000_000), E("GIVE_UP",10), E("SPAN",40)
open(f"{TMP}/slow.c", "w").write("""#define _GNU_SOURCE
#include <pthread.h>
#include <sys/stat.h>
#include <sys/syscall.h>
#include <unistd.h>
static pthread_mutex_t disk = PTHREAD_MUTEX_INITIALIZER;
static void slow(int fd, size_t n) { struct stat s; if (n >= 65536 && !access("%s/slow", F_OK) && !fstat(fd, &s) && S_ISREG(s.st_mode)) { pthread_mutex_lock(&disk); usleep(n * 1e6 / %d); pthread_mutex_unlock(&disk); } }
ssize_t write(int fd, const void *b, size_t n) { slow(fd, n); return syscall(SYS_write, fd, b, n); }
ssize_t pwrite64(int fd, const void *b, size_t n, off_t o) { slow(fd, n); return syscall(SYS_pwrite64, fd, b, n, o); }
ssize_t pread64(int fd, void *b, size_t n, off_t o) { ssize_t r = syscall(SYS_pread64, fd, b, n, o); if (r > 0) slow(fd, r); return r; }""" % (TMP,RATE))
subprocess.run(["cc", "-shared", "-fPIC", "-o", f"{TMP}/slow.so", f"{TMP}/slow.c"], check=True)
c = Cluster(disks=4, disk_env=lambda n: {"LD_PRELOAD": f"{TMP}/slow.so"}); F=("--cache-memory","8MiB","--cache-disk","0")[:E("FL",2)]
gs=[Gateway(c,"n0",*F).ready()]; gs+=[Gateway(c,f"n{n}","--roles","gateway",*F).ready() for n in range(1,E("GATEWAYS",4))]
ada=gs[0].token("ada"); gs[0].create("ada/m",ada)
async def fetch(method,url,body=b"",headers={}):
    u=urlsplit(url); r,w=await asyncio.open_connection(u.hostname,u.port)
    try:
        w.write(f"{method} {u.path}{'?'*bool(u.query)}{u.query} HTTP/1.1\r\nHost: {u.netloc}\r\nConnection: close\r\nContent-Length: {len(body)}\r\n".encode()+"".join(f"{k}: {v}\r\n" for k,v in headers.items()).encode()+b"\r\n"+body)
        head=(await r.readuntil(b"\r\n\r\n")).decode(); data=await r.read()
    finally: w.transport.abort()
    if head[9]=="3": return await fetch(method,urljoin(url,re.search(r"(?i)location: (\S+)",head)[1]))
    assert head[9:12]=="200",head[9:12]; return data
A={"Authorization":"Bearer "+ada}
async def put(g):
    d=os.urandom(SIZE); a=json.loads(await fetch("POST",f"{g.url}/ada/m.git/info/lfs/objects/batch",json.dumps({"operation":"upload","transfers":["basic"],"objects":[{"oid":sha(d),"size":SIZE}]}).encode(),{**A,"Content-Type":"application/json"}))["objects"][0]["actions"]["upload"]
    await fetch("PUT",a["href"],d,a.get("header") or {})
files={}; turn=[0]
async def get(g):
    turn[0]+=1; p=f"f{turn[0]%len(files)}"; assert sha(await fetch("GET",f"{g.url}/ada/m/resolve/main/{p}",b"",A))==files[p],"WRONG"
async def run(act,rate):
    rows=[]; dice=random.Random(1); zero=time.time(); due=0; tasks=[]
    async def one(due):
        try: await asyncio.wait_for(act(dice.choice(gs)),GIVE_UP); rows.append(("ok",time.time()-zero,time.time()-zero-due))
        except Exception as e: rows.append((repr(e)[:30],time.time()-zero,0))
    while (due:=due+dice.expovariate(rate))<SPAN: await asyncio.sleep(zero+due-time.time()); tasks.append(asyncio.create_task(one(due)))
    await asyncio.gather(*tasks); late=[r for r in rows if SPAN/2<=r[1]<SPAN]; ok=sorted(r[2] for r in late if r[0]=="ok")
    print(act.__name__,f"offered {rate:.1f}/s; second half served {len(ok)/(SPAN/2):.2f}/s median {ok[len(ok)//2] if ok else 0:.1f} s",dict(collections.Counter(r[0] for r in rows)),flush=True)
    return len(ok)/(SPAN/2)
for b in range(0,100,20):
    l={f"f{n}":os.urandom(SIZE) for n in range(b,b+20)}; gs[0].commit("ada/m",lfs=l,tok=ada); files.update({p:sha(d) for p,d in l.items()})
open(f"{TMP}/slow","w").close(); offered = .5 if os.environ.get("CONTROL") else 2
shares = [asyncio.run(run(act, offered * capacity)) / (min(offered, 1) * capacity) for act, capacity in ((get, 4 * RATE / SIZE), (put, 4 * RATE / 3 / SIZE))]
verdict(min(shares) >= .8, "pulls got {:.0%} of what the disks could serve, and uploads {:.0%}".format(*shares))
