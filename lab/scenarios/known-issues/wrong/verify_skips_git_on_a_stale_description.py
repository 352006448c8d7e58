"""P29. The default is master, which has moved on from an older main. Version 0.1 switches the repository. During verify a replica from before master moved answers the description. Git answers truly."""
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
import glob
MODE = os.environ.get("MODE", "stale")                                                # calm: no fault. nogit: no branch stands at the stale commit, and git fails. twin: git fails, and no answer is stale.
hub = GitLegacy(); hub.create("bob/other", "bob"); hub.create("ada/m"); hub.commit("ada/m", inline={"a.txt": b"old"}); assert hub.branch("ada/m", "master") == 200
for path in glob.glob(hub.data + "/**/refs/heads/master", recursive=True): git(path.removesuffix("/refs/heads/master"), "symbolic-ref", "HEAD", "refs/heads/master")
if MODE == "nogit": hub.commit("ada/m", inline={"a.txt": b"mid"}, branch="master")
stale = call("GET", hub.api("ada/m"), None, "op")[1]; hub.commit("ada/m", inline={"a.txt": b"new"}, branch="master"); proxy = Proxy(hub.url)
BIN = OLD; node = Node(proxy.url); assert node.migrate() == 0; stop(node.p); BIN = NEW; node.start(proxy.url); told = []
def lie(m, t, f):
    if MODE in ("nogit", "twin") and "ada/m" in t and "git-upload-pack" in t: return 501, {}, b""
    if MODE in ("stale", "nogit") and m == "GET" and urlsplit(t).path == "/api/models/ada/m": told.append(t); return 200, {"Content-Type": "application/json"}, stale
proxy.hook = lie; off = node.says_off(); read = node.get("ada/m", "a.txt", "HEAD")
if MODE == "twin": node.cli("migrate", "waive", "*", "default-branch"); say("waived:", node.says_off())
proxy.hook = lambda *a: None; say("stale answers:", len(told), "next verify:", node.says_off(), node.get("ada/m", "a.txt", "HEAD"))
verdict(not off or read == (200, b"new"), f"may be turned off: {off}; HEAD gives {read}, the hub's {hub.get('ada/m', 'a.txt', 'HEAD')}")
