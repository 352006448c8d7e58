"""A rename holds its repository's downloads from its fence until its copy is named. In between it reads the whole history again,
although it has copied that beforehand. This counts the metadata's calls between those two gates, so it needs a debug build."""
os.environ["TESSERA_GATES"] = gates = f"{TMP}/gates"; os.mkdir(gates)
node, name, commits, counts = Node(), "ada/m", 0, []; node.create(name, ADMIN)
def calls_at(gate):
    deadline = time.time() + 100
    while not os.path.exists(f"{gates}/{gate}.reached"): assert time.time() < deadline, f"no rename reached {gate}"; time.sleep(.01)
    metrics = call("GET", f"http://127.0.0.1:{node.admin}/metrics")[1].decode()
    os.remove(f"{gates}/{gate}.reached"); os.remove(f"{gates}/{gate}")
    return sum(map(int, re.findall(r'(?m)^tessera_metadata_table_calls_total\S*table="(?:commit|tree|git)\S* (\d+)', metrics)))
for size in (100, 1000):
    while commits < size: commits += 1; node.commit(name, inline={f"log/{commits // 100}/{commits}": b"."}, tok=ADMIN)
    for gate in ("rename-after-fence", "rename-before-naming"): open(f"{gates}/{gate}", "w").close()
    move = {"fromRepo": name, "toRepo": (name := f"ada/m{size}")}
    renaming = threading.Thread(target=call, args=("POST", node.url + "/api/repos/move", move, ADMIN)); renaming.start()
    fenced = calls_at("rename-after-fence"); counts.append(calls_at("rename-before-naming") - fenced); renaming.join()
    assert node.get(name, "log/0/1", tok=ADMIN) == (200, b".")
verdict(counts[1] <= 2 * counts[0], f"with 100 and 1,000 commits, a rename made {counts[0]} and {counts[1]} calls for its history behind the fence")
