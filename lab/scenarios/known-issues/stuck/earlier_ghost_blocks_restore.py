"""A name that an earlier release deleted from the deletion log, and that the bucket goes on listing, stops a restore.

That release left no merged entry to explain the name, so it cannot be told from an entry that is falsely denied, and whose DELETE is still
on its way. The restore stops before it takes the bucket. The control is the way out that docs/backup.md gives."""
cell = S3()
node = Node(None, "--config", cell.config)
kept, ghost = rnd(300_000, 1), "deletions/00000000000000000001-0000000000000000"
node.create("ada/m", ADMIN)
node.commit("ada/m", {"kept.bin": kept}, tok=ADMIN)


def backup(verb):
    return node.cli("backup", verb, f"{TMP}/backup", "--data", node.data, "--config", cell.config)[0]


def deny_the_ghost(method, target):
    if method == "GET" and unquote(urlsplit(target).path).endswith(ghost):
        return 404, {}, b"<Error><Code>NoSuchKey</Code></Error>"


assert backup("create") == 0
stop(node.p)
node.data += "-restored"
cell.objects[ghost], cell.hook = b"end\n", deny_the_ghost
code = backup("restore")
if code != 0:
    cell.hook = lambda *_: None
    assert backup("restore") == 0, "the control failed"
node.start()
assert node.get("ada/m", "kept.bin", tok=ADMIN) == (200, kept)
verdict(code == 0, f"with the ghost listed, the restore exits with {code}")
