"""P10, P11: a user who has cloned without the large files (GIT_LFS_SKIP_SMUDGE=1) reverts a commit and pushes. git-lfs announces the earlier version, which it does not hold, and needs to be told
that the hub has it. The legacy hub says so, and so does Tessera once it has copied the file. Until then a gateway asks for the bytes, and the push fails. There is no fault.
The controls are the same push to the legacy hub itself, and after the migration."""
ROOT = os.environ["TESSERA_TOOLS"] + "/git-lfs/root"; hub = Legacy(); hub.create("ada/m"); node = Node(hub.url)
def git(script, site):
    with open(f"{TMP}/.gitconfig", "w") as f: f.write(f'[user]\nname = ada\nemail = ada@example.org\n[lfs]\nurl = {site.url}/ada/m.git/info/lfs\nlocksverify = false\n[credential]\nhelper = "!f() {{ echo username=ada; echo password=ada; }}; f"\n')
    env = dict(os.environ, HOME=TMP, PATH=os.environ["PATH"] + f":{ROOT}/usr/bin", GIT_CONFIG_NOSYSTEM="1", GIT_TERMINAL_PROMPT="0", GIT_LFS_SKIP_SMUDGE="1")
    done = subprocess.run(["sh", "-ec", "git lfs install --skip-repo >/dev/null; " + script], cwd=TMP, env=env, capture_output=True, text=True, timeout=120)
    return "pushed" if done.returncode == 0 else "failed: " + " ".join((done.stdout + done.stderr).split())[-420:]
assert (made := git("""git init -q --bare -b main remote; git init -q -b main first; cd first; git lfs install >/dev/null; git lfs track '*.bin'
    for v in 1 2; do head -c 200000 /dev/urandom > w.bin; git add .; git commit -qm v$v; done; git remote add origin ../remote; git push -q origin main""", hub)) == "pushed", made
def revert(name, site): return git(f"git clone -q remote {name}; cd {name}; git lfs install >/dev/null; git revert --no-edit HEAD >/dev/null; git push -q origin HEAD:{name}; git -C ../remote branch -qD {name}", site)
assert (direct := revert("direct", hub)) == "pushed", direct
before = revert("before", node); assert node.migrate() == 0
assert (after := revert("after", node)) == "pushed", after
verdict(before == "pushed", f"to the legacy hub: {direct}; after the switch: {after}; through a gateway before it: {before}")
