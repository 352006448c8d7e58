"""atomic: "a write that was refused with a 4xx must have no effect". A commit with a `parentCommit` lands on the legacy hub after the switch. A rival
has moved the branch here meanwhile, so the gateway refuses it with a 412. A backup from before the switch is then restored. The repository is the
legacy hub's again, and shows the refused commit. The control is the same read before the restore."""
hub = Legacy(); px = Proxy(hub.url); s3 = S3(); hub.create("ada/m"); head = hub.commit("ada/m", inline={"a.txt": b"old"})
node = Node(px.url, "--config", s3.config); node.upload("ada/m", rnd(100_000, 1)); arrived, go, answers = threading.Event(), threading.Event(), []
assert node.cli("backup", "create", f"{TMP}/backup", "--config", s3.config, "--data", node.data, show=False)[0] == 0
def hook(method, target, forward):
    if "/commit/" in target: arrived.set(); go.wait(90)
px.hook = hook
lines = [{"key": "header", "value": {"summary": "slow", "parentCommit": head}}, {"key": "file", "value": {"path": "a.txt", "encoding": "base64", "content": "c2xvdw=="}}]
body = "".join(json.dumps(it) + "\n" for it in lines).encode()
writer = threading.Thread(target=lambda: answers.append(call("POST", node.api("ada/m") + "/commit/main", body, "ada", {"Content-Type": "application/x-ndjson"})[0]))
writer.start(); assert arrived.wait(30) and node.migrate() == 0
node.commit("ada/m", inline={"a.txt": b"rival"}); go.set(); writer.join()
assert node.get("ada/m", "a.txt") == (200, b"rival"), "control"
stop(node.p); assert node.cli("backup", "restore", f"{TMP}/backup", "--config", s3.config, "--data", f"{TMP}/restored", show=False)[0] == 0
shown = Node(px.url, "--config", s3.config, data="restored").get("ada/m", "a.txt")
verdict(not (400 <= answers[0] < 500 and shown == (200, b"slow")), f"the commit got {answers[0]}, and after the restore its file reads as {shown}")
