"""A file is purged and swept after a backup. Its repository is then deleted and undeleted, and the backup is restored before the next
collection has logged the purges of the new incarnation. The restore calls the file lost, and stops until it is given up."""
node = Node(Legacy().url); node.migrate(); node.create("ada/m"); old = rnd(200_000, 1); node.commit("ada/m", {"w.bin": old}); backup = f"{TMP}/backup"
assert node.cli("backup", "create", backup, "--data", node.data)[0] == 0
node.purge("ada/m", old)
for _ in range(2): assert node.cli("gc", "run", "--grace", "0s", "--upload-timeout", "0s", show=False)[0] == 0
assert call("DELETE", node.url + "/api/repos/delete", {"name": "m", "organization": "ada"}, "ada")[0] == 200
assert node.cli("undelete", "ada/m")[0] == 0
stop(node.p)
for file in glob.glob(node.data + "/metadata.sqlite*"): os.remove(file)
code = node.cli("backup", "restore", backup, "--data", node.data)[0]
verdict(code == 0, f"the restore exited with {code}")
