"""stuck: a file is purged before the start, and a backup is made. Its owner then commits something else through the gateway. After a restore the repository is blocked as
`pushed-after-purge`, although nobody has pushed directly or uploaded that file. With CONTROL=1 the backup is made after the commit."""
import glob
hub = Legacy(); secret = rnd(100_000, 1); hub.create("ada/m"); hub.commit("ada/m", {"leak.bin": secret}); node = Node(hub.url); node.purge("ada/m", secret)
steps = [lambda: node.cli("backup", "create", TMP + "/monday", "--data", node.data), lambda: node.commit("ada/m", inline={"a.txt": b"later"})]
for step in steps[::-1] if os.environ.get("CONTROL") else steps: step()
stop(node.p)
for f in glob.glob(node.data + "/metadata.sqlite*"): os.remove(f)
assert node.cli("backup", "restore", TMP + "/monday", "--data", node.data)[0] == 0; node.start(hub.url)
code = node.migrate(); verdict(code == 0, f"`migrate wait` exits with {code}")
