"""Before the switch, a client keeps committing through a gateway, while the replica that answers `paths-info` gets each commit only after 40 s.
A writer's `paths-info` by huggingface_hub gets a 503 after two minutes. In the control, the replica lags by 2 s."""
hub = Legacy(); proxy = Proxy(hub.url); node = Node(proxy.url)
def status(repo, lag_s):
    assert node.create(repo) == 200; made_at, done = {}, threading.Event()
    def replica(method, target, forward):
        if "/commit/" in target:
            reply = forward()
            if reply[0] == 200: made_at[json.loads(reply[2])["commitOid"]] = time.time()
            return reply
        if "/paths-info/" in target and time.time() < made_at.get(urlsplit(target).path.split("/")[-1], 0) + lag_s:
            reply = forward()  # Only the reader's questions go to this replica.
            return js({"error": "Revision not found"}, 404, X_Error_Code="RevisionNotFound") if b"asked.txt" in reply[2] else reply
    def commit():
        while not done.wait(1): node.commit(repo, inline={"step.txt": b"%f" % time.time()})
    proxy.hook = replica; node.commit(repo, inline={"asked.txt": b"1"}); threading.Thread(target=commit, daemon=True).start()
    try: return call("POST", node.api(repo) + "/paths-info/main", {"paths": ["asked.txt"]}, "ada", {"User-Agent": "hf_hub/2.9.0"}, timeout=240)[0]
    finally: done.set()
assert status("ada/control", 2) == 200, "control"
told = status("ada/m", 40)
verdict(told == 200, f"paths-info gets {told}")
