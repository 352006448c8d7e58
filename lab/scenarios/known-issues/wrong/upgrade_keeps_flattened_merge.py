"""Version 0.1 switches a repository with a merge. After the upgrade, a commit from before the merge lists one that is not its ancestor. With CONTROL=1 this release switches it."""
NEW, OLD = BIN, os.environ.get("TESSERA_0_1", BIN + "-0.1")                           # a folder with the `tessera` of version 0.1
class GitLegacy(Legacy):
    """The stand-in hub, with its repositories in real git."""
    def __init__(s, *flags): s.flags = flags; super().__init__()
    def start(s, data=None):
        s.p = spawn([NEW + "/tessera-lab", "legacy-hub", "--listen", f"127.0.0.1:{s.port}", "--operator-token", "op", "--user", "ada:ada", "--user", "bob:bob", "--data", s.data, "--git", *s.flags], s.url + "/api/models")
def git(folder, *words, stdin=None):
    env = {**os.environ, "GIT_CONFIG_GLOBAL": "/dev/null", "GIT_CONFIG_SYSTEM": "/dev/null", "GIT_TERMINAL_PROMPT": "0"}
    r = subprocess.run(["git", "-C", folder, "-c", "user.name=ada", "-c", "user.email=ada@example.com", "-c", "http.extraHeader=Authorization: Bearer ada", *words], input=stdin, capture_output=True, env=env)
    assert r.returncode == 0, (words, r.stderr); return r.stdout.decode().strip()
def clone(hub, repo): folder = tempfile.mkdtemp(dir=TMP); git(folder, "clone", "-q", f"{hub.url}/{repo}", "."); return folder
def log(site, rev): st, b, h = call("GET", f"{site.api('ada/m')}/commits/{rev}?limit=1000", None, "ada"); return [c["title"] for c in json.loads(b)] if st == 200 else st
if os.environ.get("CONTROL"): OLD = NEW
hub = GitLegacy(); hub.create("bob/other", "bob"); hub.create("ada/m"); work = clone(hub, "ada/m"); now = [int(time.time()) + 10]
def tick(): now[0] += 5; os.environ["GIT_AUTHOR_DATE"] = os.environ["GIT_COMMITTER_DATE"] = f"{now[0]} +0000"
def add(name): tick(); open(f"{work}/{name}", "w").write(name); git(work, "add", "-A"); git(work, "commit", "-qm", name); return git(work, "rev-parse", "HEAD")
git(work, "checkout", "-qb", "side"); add("side"); git(work, "checkout", "-q", "main"); before = add("main"); tick(); git(work, "merge", "-q", "--no-ff", "-m", "merge", "side"); git(work, "push", "-q", "origin", "main")
BIN = OLD; node = Node(hub.url); assert node.migrate() == 0; stop(node.p); BIN = NEW; node.start(hub.url); node.says_off()
ours, theirs = log(node, before), log(hub, before); verdict(ours == theirs, f"the history is {ours}, and on the hub {theirs}")
