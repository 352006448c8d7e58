"""Version 0.1 switches a repository whose default is master, on a hub whose git is closed to the operator. After the upgrade HEAD still means an older main. With CONTROL=1 this release switches it."""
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
if os.environ.get("CONTROL"): OLD = NEW
import glob
hub = GitLegacy(); hub.create("bob/other", "bob"); hub.create("ada/m"); hub.commit("ada/m", inline={"a.txt": b"old"}); assert hub.branch("ada/m", "master") == 200
hub.commit("ada/m", inline={"a.txt": b"new"}, branch="master")
for path in glob.glob(hub.data + "/**/refs/heads/master", recursive=True): git(path.removesuffix("/refs/heads/master"), "symbolic-ref", "HEAD", "refs/heads/master")
assert hub.get("ada/m", "a.txt", "HEAD") == (200, b"new")
proxy = Proxy(hub.url); proxy.hook = lambda m, t, f: (403, {}, b"") if "git-upload-pack" in t else None
BIN = OLD; node = Node(proxy.url); assert node.migrate() == 0; stop(node.p); BIN = NEW; node.start(proxy.url); node.says_off()
read = node.get("ada/m", "a.txt", "HEAD"); verdict(read == (200, b"new"), f"HEAD gives {read}")
