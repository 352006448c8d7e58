"""`upload_large_folder` sends a commit again if it gets no reply, in every release that has it. The guard against retries covers only releases after 1.8.
Ada's commit lands and its reply is lost, a correction of her file is acknowledged, and her retry puts the older version back.
In the control, the reply arrives."""
TOOLS = os.environ["TESSERA_TOOLS"]; node = Node(); token = node.cli("token", "create", "ada", show=False)[1].strip(); front = Proxy(node.url)
UPLOAD = "import sys; from huggingface_hub import HfApi; HfApi().upload_large_folder(sys.argv[1], sys.argv[2], repo_type='model', print_report=False)"
def is_undone(repo, release, loses):
    folder, corrections = f"{TMP}/{repo}", []; os.makedirs(folder); assert node.create(repo, token) == 200
    with open(f"{folder}/config.json", "wb") as f: f.write(b"older")
    def balancer(method, target, forward):
        if "/commit/" not in target or corrections: return None
        reply = forward(); assert reply[0] == 200; corrections.append(node.commit(repo, inline={"config.json": b"corrected"}, tok=token, title="Correct it"))
        return (502, {}, b"") if loses else reply
    front.hook = balancer; env = dict(os.environ, HF_ENDPOINT=front.url, HF_HOME=f"{TMP}/home", HF_TOKEN=token, HF_HUB_DISABLE_TELEMETRY="1")
    try: done = subprocess.run([f"{TOOLS}/huggingface-hub-{release}/bin/python", "-c", UPLOAD, repo, folder], env=env, capture_output=True, text=True, timeout=40); code = done.returncode; assert corrections, done.stderr[-400:]
    except subprocess.TimeoutExpired: code = "none"
    now = node.get(repo, "config.json", tok=token)[1]; assert corrections
    say(repo, "exit", code, now, [it["title"] for it in json.loads(call("GET", node.api(repo) + "/commits/main", token=token)[1])]); return now != b"corrected"
assert not is_undone("ada/control", "0.36.0", False), "control"
undone = [release for release in ("0.36.0", "1.8.0") if is_undone(f"ada/m{release}", release, True)]
verdict(not undone, f"releases whose retry undid an acknowledged commit: {undone}")
