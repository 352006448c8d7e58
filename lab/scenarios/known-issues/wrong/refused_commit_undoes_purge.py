"""fresh: before the switch, a commit that the legacy hub refuses still brings back a purged file that it carries inline.

The file comes back just before the commit is sent, so that the commit is never seen without it, and stays when the hub says no.
The control is a commit that is refused for its stale parent, which the gateway foresees."""
hub = Legacy(); proxy = Proxy(hub.url); node = Node(proxy.url); repo, text = "ada/m", b"a secret\n"
assert node.create(repo) == 200; node.commit(repo, inline={"a.txt": text}); node.purge(repo, text)
def commit(**header):
    lines = [("header", {"summary": "again", **header}), ("file", {"path": "b.txt", "content": text.decode()})]
    body = "".join(json.dumps({"key": key, "value": value}) + "\n" for key, value in lines).encode()
    assert call("POST", node.api(repo) + "/commit/main", body, "ada", {"Content-Type": "application/x-ndjson"})[0] >= 400
    return node.get(repo, "a.txt")[0]
assert commit(parentCommit="1" * 40) == 404, "the control failed"
proxy.hook = lambda method, target, forward: js({"error": "refused"}, 400) if method == "POST" and "/commit/" in target else None
status = commit()
verdict(status == 404, f"after a refused commit, the purged file answers {status}")
