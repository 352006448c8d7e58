"""Another client commits its own files to a branch, one after another. `tessera push` names the head as its parent, which has always moved
by the time that its commit arrives. It gives up after ten attempts, though no path of its own was touched and nothing has failed.
An old client, which names no parent, succeeds beside it. In the control, the branch is quiet."""
node = Node(); token = node.cli("token", "create", "ada", show=False)[1].strip(); done = threading.Event(); made = []
env = dict(os.environ, TESSERA_URL=node.url, TESSERA_TOKEN=token, XDG_CACHE_HOME=f"{TMP}/cache")
def push(seed):
    with open(f"{TMP}/model.bin", "wb") as f: f.write(rnd(2_000_000, seed))
    r = subprocess.run([BIN + "/tessera", "push", "ada/m", f"{TMP}/model.bin"], env=env, capture_output=True, text=True, timeout=250)
    say("exit", r.returncode, r.stdout.strip(), r.stderr.strip()[-200:]); return r.returncode
def log():
    while not done.is_set(): made.append(node.commit("ada/m", inline={"log.txt": b"%d" % len(made)}, tok=token))
assert push(1) == 0, "control"
logger = threading.Thread(target=log, daemon=True); logger.start(); began = time.time()
node.commit("ada/m", {"other.bin": rnd(2_000_000, 3)}, tok=token); code = push(2); done.set(); logger.join()
verdict(code == 0, f"the push ended with exit code {code} after {time.time() - began:.0f} s, beside {len(made)} commits of another file")
