# After a squash of a public repository, its OWNER's git-lfs is told that the earlier large files do not exist, so an old commit of her clone cannot be checked out.
# Promise: N36; reclaim.md: "Writers can still read everything". P25 (an error is never reported as an absence). Trigger: plain use, with a credential helper.
# Cause: git-lfs sends credentials only after a 401. The batch in crates/hub/src/download.rs answers an anonymous caller with 200 and a 404 for each withheld file.
# CONTROL=1: the repository is private, so git-lfs is asked for its token.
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

node = Node(); ada = token(node, "ada"); repo = "ada/m"; node.create(repo, ada, private=CONTROL)
git(TMP, "config", "--global", "credential.helper", "store"); open(TMP + "/.git-credentials", "w").write(node.url.replace("//", f"//ada:{ada}@") + "\n")
node.commit(repo, {"w.bin": (old := rnd(200000, 1))}, tok=ada); node.commit(repo, {"w.bin": rnd(200000, 2)}, tok=ada); work = clone(node, repo)
assert call("POST", node.api(repo) + "/super-squash/main", {}, ada)[0] == 200
r = git(work, "checkout", "HEAD~1", check=False); say(r.stderr[:330])
verdict(r.returncode == 0 and open(work + "/w.bin", "rb").read() == old, f"the owner's checkout of her earlier commit exits with {r.returncode}")
