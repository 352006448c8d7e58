"""P50. A stale replica hides one commit with the push's title, which added log.txt and changed weights.bin. The push has that log.txt and the first weights.bin, sends only log.txt, gets one 503, and takes the hidden commit for its own."""
hub = Legacy(); replica = Proxy(hub.url); node = Node(replica.url); good, bad = rnd(300_000, 1), rnd(300_000, 2)
def push(url, repo, files):
    folder = tempfile.mkdtemp(dir=TMP)
    for name, data in files.items():
        with open(f"{folder}/{name}", "wb") as f: f.write(data)
    env = dict(os.environ, TESSERA_URL=url, TESSERA_TOKEN="ada", HOME=TMP, XDG_CACHE_HOME=TMP)
    done = subprocess.run([BIN + "/tessera", "push", repo, folder, "-m", "Nightly sync"], env=env, capture_output=True, text=True, timeout=200); return done.returncode, (done.stdout + done.stderr).strip()[-160:]
def head(repo): return json.loads(call("GET", hub.api(repo) + "/revision/main", None, "ada")[1])["sha"]
def trial(repo, is_busy=True, has_log=True):
    first = {"a.txt": b"notes", "weights.bin": good}; assert hub.create(repo) == 200 and push(node.url, repo, first)[0] == 0; hidden, earlier = [], head(repo)
    for files in [{"log.txt": b"a log", "weights.bin": bad} if has_log else {"weights.bin": bad}]: assert push(node.url, repo, files)[0] == 0; hidden.append(head(repo))
    commits = []
    def stale(method, target, forward):
        if commits or "/commit/" in target or "/lfs/" in target: return None
        status, headers, body = forward(re.sub(r"/(refs%2Fheads%2F)?main\b", "/" + earlier, target))
        return status, {k: v for k, v in headers.items() if method == "HEAD" or k.lower() != "content-length"}, body.replace(hidden[-1].encode(), earlier.encode())
    def busy_once(method, target, forward):
        if "/commit/" not in target: return None
        commits.append(target)
        if is_busy and len(commits) == 1: return js({"error": "Busy"}, 503)
    balancer = Proxy(node.url); balancer.hook, replica.hook = busy_once, stale
    code, said = push(balancer.url, repo, {**first, "log.txt": b"a log"}); is_there = hub.get(repo, "weights.bin")[1] == good
    say(repo, "exit", code, "pushed:", is_there, [it.split("/")[-1] for it in commits], repr(said)); return code, is_there
controls = trial("ada/calm", is_busy=False), trial("ada/single", has_log=False); assert all(code or is_there for code, is_there in controls), controls
code, is_there = trial("ada/m")
verdict(code != 0 or is_there, f"the push exits with {code}, and the branch has its file: {is_there}")
