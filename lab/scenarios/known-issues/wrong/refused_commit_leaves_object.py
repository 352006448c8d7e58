""""A refused commit leaves nothing behind." Before the switch, a commit names as a large file bytes that the repository has only inline. Its branch is deleted while it
is on its way, so it gets a 404. But the bytes are now listed as an object. CONTROL=1 deletes the branch first."""
hub = Legacy(); proxy = Proxy(hub.url); node = Node(proxy.url); text = b"a small file\n" * 100; hub.create("ada/m"); node.commit("ada/m", inline={"f": b"x"})
node.purge("ada/m", text); node.commit("ada/m", inline={"f": text}); assert node.branch("ada/m", "b") == 200; posts = []
def hook(method, target, forward):
    if target.endswith("/commit/b"):
        posts.append(1)
        if len(posts) == 2: assert node.branch("ada/m", "b", "DELETE") == 200
if os.environ.get("CONTROL"): assert node.branch("ada/m", "b", "DELETE") == 200
proxy.hook = hook; lines = [("header", {"summary": "s"}), ("lfsFile", {"path": "g", "algo": "sha256", "oid": sha(text), "size": len(text)})]
status = call("POST", node.api("ada/m") + "/commit/b", "".join(json.dumps({"key": k, "value": v}) + "\n" for k, v in lines).encode(), "ada", {"Content-Type": "application/x-ndjson"})[0]
objects = json.loads(call("GET", node.api("ada/m") + "/lfs-files", None, "ada")[1])
verdict(status == 200 or not objects, f"the commit got {status}, and {len(objects)} objects are listed")
