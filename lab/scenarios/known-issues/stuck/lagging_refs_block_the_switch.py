"""On a hub without git, the list of refs lags by 30 s, and comments keep being passed on. The worker's marker is never listed in time,
so the repository does not switch. The control has the same comments, and a list that lags by 2 s."""
hub = Legacy(); proxy = Proxy(hub.url); LAG_S = {"ada/m": 30, "ada/control": 2}
def refs(repo): return json.loads(call("GET", hub.api(repo) + "/refs?include_prs=1", None, "op")[1])
for repo in LAG_S: hub.create(repo); hub.commit(repo, inline={"f": b"1"})
lists = {repo: [(0, refs(repo))] for repo in LAG_S}
def hook(method, target, forward):
    if target.endswith("/comment"): return js({})
    for repo, lag_s in LAG_S.items():
        if f"/api/models/{repo}/refs" in target: return js([it for at, it in lists[repo] if at < time.time() - lag_s][-1])
def replicate(repo):
    while True: lists[repo].append((time.time(), refs(repo))); time.sleep(.5)
def comment(repo):
    while True: call("POST", node.api(repo) + "/discussions/1/comment", {"comment": "x"}, "ada"); time.sleep(1)
threading.excepthook = lambda _: None  # Both threads fail once the servers are stopped.
proxy.hook = hook; node = Node(proxy.url)
for repo in LAG_S:
    assert call("POST", node.api(repo) + "/discussions/1/comment", {"comment": "x"}, "ada")[0] == 200
    for task in (replicate, comment): threading.Thread(target=task, args=[repo], daemon=True).start()
assert node.cli("migrate", "start")[0] == 0
assert node.cli("migrate", "wait", "--repository", "ada/control", "--timeout", "60s")[0] == 0, "control"
end = time.time() + 150
while (code := node.cli("migrate", "wait", "--timeout", "10s", show=False)[0]) and time.time() < end: time.sleep(5)
node.cli("migrate", "status", "ada/m"); verdict(code == 0, f"after 150 s, wait exits {code}")
