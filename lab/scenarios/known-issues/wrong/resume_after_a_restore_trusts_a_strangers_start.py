# After a restore, `curl -C -` still exits with 0 on the start of one version and the rest of another, once ANYBODY has fetched that file with curl or wget.
# Promise: P4; backup.md: "`curl -C -` and `wget -c` cannot resume on a branch what they began before the restore".
# Trigger: that of resume_after_a_restore_joins_two_versions, and one other anonymous download (or one with the same token) before the resume.
# Cause: crates/catalog/src/downloaded.rs lets a resume pass if its `client` has begun since the restore, and `client` is the token's id,
#   which all anonymous readers of a public file share, as do all the machines of a job. CONTROL=1: nobody else downloads.
node, repo, first, second = Node(), "ada/m", rnd(3_000_000, 1), rnd(3_000_000, 2)
ada = node.cli("token", "create", "ada", show=False)[1].split()[0]; assert node.create(repo, ada) == 200; node.commit(repo, {"w.bin": first}, tok=ada)
url = f"{node.url}/{repo}/resolve/main/w.bin"
def curl(to, *more): return subprocess.run(["curl", "-q", "-fsSL", "--noproxy", "*", *more, "-o", f"{TMP}/{to}", url], timeout=100).returncode
assert node.cli("backup", "create", f"{TMP}/backup", "--data", node.data, show=False)[0] == 0
node.commit(repo, {"w.bin": second}, tok=ada)
assert curl("w.bin", "-C", "-") == 0; os.truncate(f"{TMP}/w.bin", 1_000_000); stop(node.p)  # as if it had broken off
for name in os.listdir(node.data):
    if name.startswith("metadata.sqlite"): os.remove(f"{node.data}/{name}")
assert node.cli("backup", "restore", f"{TMP}/backup", "--data", node.data, show=False)[0] == 0; node.start()
if not os.environ.get("CONTROL"): assert curl("strangers.bin", "--interface", "127.0.0.2") == 0
code, got = curl("w.bin", "-C", "-"), open(f"{TMP}/w.bin", "rb").read(); is_mixed = got == second[:1_000_000] + first[1_000_000:]
verdict(code != 0 or got in (first, second), f"the resumed curl exits with {code}" + ", and its file joins two versions" * is_mixed)
