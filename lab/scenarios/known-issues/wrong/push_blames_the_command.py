"""A proxy passes a push's commit on, and answers with a status of its own that says that the hub's answer was lost: 499, 520 or 524. `tessera push` does not look for its commit,
which has landed, and exits with 2: "the command or a setting is wrong". In the control the proxy says 504, and the push finds its commit."""
node = Node(); token = node.cli("token", "create", "ada", show=False)[1].strip(); node.create("ada/m", token); node.commit("ada/m", inline={"a": b"a"}, tok=token); proxy = Proxy(node.url)
env = dict(os.environ, TESSERA_URL=proxy.url, TESSERA_TOKEN=token, XDG_CACHE_HOME=f"{TMP}/cache")
def push(status):
    def lose_one_answer(method, target, forward):
        if method == "POST" and "/commit/" in target: proxy.hook = lambda *a: None; assert forward()[0] == 200; return status, {}, b"no answer from the origin"
    proxy.hook, data = lose_one_answer, rnd(1_000_000, status)
    with open(f"{TMP}/model.bin", "wb") as f: f.write(data)
    r = subprocess.run([BIN + "/tessera", "push", "ada/m", f"{TMP}/model.bin"], env=env, capture_output=True, text=True, timeout=25)
    say(status, "-> exit", r.returncode, r.stderr.strip()[-200:]); assert node.get("ada/m", "model.bin", tok=token) == (200, data); return r.returncode
assert push(504) == 0, "control"
codes = {status: push(status) for status in (499, 520, 524)}
verdict(set(codes.values()) <= {0, 8}, f"every commit landed, and the exit codes by the proxy's status were {codes}")
