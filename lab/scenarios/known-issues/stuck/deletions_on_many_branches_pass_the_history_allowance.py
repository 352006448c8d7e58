# An account past its allowance for history goes on adding to it: each (branch, file) pair buys one deletion with 4 KiB of message, and a branch costs about 100 bytes.
#   Here 20 branches of 40 files give 16 times an allowance of 200 kB. With the least default, 32 MiB, 10,000 branches of 10,000 files give 400 GB.
# Promise: P47, rule 8: one_account_fills_etcd_for_everybody by another route. Trigger: plain requests, but hardly by accident.
# Cause: crates/store/src/quota/history.rs never refuses `Growth::Removal`, since "additions bound how many there can be"; the bound is their square. CONTROL=1 adds files instead.
CONTROL = bool(os.environ.get("CONTROL"))
with open(f"{TMP}/.gitconfig", "w") as f:
    f.write('[user]\nname = Ada\nemail = ada@example.org\n[init]\ndefaultBranch = main\n[gc]\nauto = 0\n[core]\nfsync = none\nquotePath = false\n[lfs]\nlocksverify = false\n'
            '[filter "lfs"]\nprocess = git-lfs filter-process\nrequired = true\nclean = git-lfs clean -- %f\nsmudge = git-lfs smudge -- %f\n')
def git(cwd, *words, check=True, **env):
    env = {"PATH": os.environ["PATH"], "HOME": TMP, "GIT_CONFIG_NOSYSTEM": "1", "GIT_TERMINAL_PROMPT": "0", "LC_ALL": "C", **env}
    r = subprocess.run(["git", *words], cwd=cwd, env=env, capture_output=True, text=True, errors="replace", timeout=170)
    assert not (check and r.returncode), (words, r.stderr[-600:]); return r
def remote(site, repo, tok=None): return site.url.replace("//", f"//user:{tok}@" if tok else "//") + "/" + repo
def clone(site, repo, tok=None, *flags, **env):
    d = tempfile.mkdtemp(dir=TMP); git(TMP, "clone", *flags, remote(site, repo, tok), d, **env); return d
def write(d, path, data):
    os.makedirs(os.path.dirname(f"{d}/{path}"), exist_ok=True)
    with open(f"{d}/{path}", "wb") as f: f.write(data)
def save(d, title="work"): git(d, "add", "-A"); git(d, "commit", "--allow-empty", "-m", title); return git(d, "rev-parse", "HEAD").stdout.strip()
def token(node, user): return json.loads(node.cli("token", "create", user, "--json", show=False)[1])["token"]

node = Node(None, "--history-allowance=200kB"); ada = token(node, "ada"); assert node.cli("quota", "set", "ada", "10MB", show=False)[0] == 0 and node.create("ada/m", ada) == 200
def status(**what):
    try: node.commit("ada/m", tok=ada, **what); return 200
    except AssertionError as e: return e.args[0][1]
def use_up(): assert any(status(inline={"log": os.urandom(8)}, title=os.urandom(4000).hex()) == 403 for _ in range(100))
status(inline={f"f{n}": b"" for n in range(40)})
for n in range(20): assert node.branch("ada/m", f"b{n}", tok=ada) == 200
use_up(); from concurrent.futures import ThreadPoolExecutor
def empty(b): return [status(branch=f"b{b}", title=os.urandom(2000).hex(), **({"inline": {f"g{n}": b""}} if CONTROL else {"delete": [f"f{n}"]})) for n in range(2 if CONTROL else 40)].count(200)
taken = sum(ThreadPoolExecutor(4).map(empty, range(20)))
verdict(taken * 4000 < 3 * 200_000, f"past an allowance of 200 kB, {taken} more commits were taken, with {taken * 4} kB of messages")
