"""A restore names a file whose object is missing, and offers --give-up. If that object is on a bad sector, the whole restore fails, names no file, and says to run `check`, which needs a node.
The control is the same object, removed. strace fails the reads."""
def restore(name, is_unreadable):
    node = Node(data=name); node.create("ada/m", ADMIN); node.commit("ada/m", {"w.bin": rnd(3_000_000, 1), "ok.bin": rnd(500_000, 2)}, tok=ADMIN); backup = f"{TMP}/{name}.backup"
    assert node.cli("backup", "create", backup, "--data", node.data)[0] == 0; stop(node.p)
    for path in glob.glob(node.data + "/metadata.sqlite*"): os.remove(path)
    (pack,) = [p for p in glob.glob(node.data + "/objects/??/*-*") if os.path.getsize(p) > 2_900_000]
    faulty = ["strace", "-fqqo/dev/null", "-P", pack, "-e", "trace=pread64", "-e", "inject=pread64:error=EIO"] if is_unreadable else os.remove(pack) or []
    return subprocess.run(faulty + [BIN + "/tessera", "backup", "restore", backup, "--data", node.data], capture_output=True, text=True, timeout=170).stderr
def offers(said): return "w.bin" in said and "--give-up" in said
assert offers(restore("control", False)), "control"
said = restore("node", True); verdict(offers(said), said.strip().splitlines()[-1])
