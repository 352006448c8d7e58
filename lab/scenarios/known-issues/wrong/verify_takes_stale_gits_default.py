"""The default branch was once master and has long been main. Version 0.1 switches the repository. During one verify a stale replica answers the description and git, and HEAD means master for good."""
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
hub = GitLegacy(); hub.create("bob/other", "bob"); hub.create("ada/m"); hub.commit("ada/m", inline={"a.txt": b"old"}); assert hub.branch("ada/m", "master") == 200
def default(b):
    for path in glob.glob(hub.data + "/**/refs/heads/master", recursive=True): git(path.removesuffix("/refs/heads/master"), "symbolic-ref", "HEAD", "refs/heads/"+b)
default("master"); proxy = Proxy(hub.url)
stale = {p: call("GET", hub.url + p, None, "op")[:2] for p in ["/api/models/ada/m", "/ada/m.git/info/refs?service=git-upload-pack"]}
default("main"); hub.commit("ada/m", inline={"a.txt": b"new"})
BIN = OLD; node = Node(proxy.url); assert node.migrate() == 0; stop(node.p); BIN = NEW; node.start(proxy.url)
assert node.get("ada/m","a.txt","HEAD")==(200,b"new")
def lie(m,t,f):
    if m=="GET" and (r:=stale.get(t) or stale.get(urlsplit(t).path)): return 200,{"Content-Type":"application/json"},r[1]
proxy.hook=lie; node.says_off(); proxy.hook=lambda *a: None; off=node.says_off()
read=node.get("ada/m","a.txt","HEAD"); verdict(read==(200,b"new"), f"HEAD gives {read}, hub's {hub.get('ada/m','a.txt','HEAD')}; may be turned off: {off}")
