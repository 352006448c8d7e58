"""A store has an added etcd group. All its disks are copied, and the copy's first group is started at the addresses of the original's, which is stopped.
A node that names only that group follows the stored URLs to the original's second group, and commits there. The original then shows those commits, or stops.
CONTROL=1: the node names both of the copy's groups, and the original stays stopped."""
def start(cell, *groups):
    with open(f"{TMP}/{groups[0].name}.toml", "w", opener=lambda path, flags: os.open(path, flags, 0o600)) as file:
        file.write(f"partitions = 16\n[etcd]\ngroups = {json.dumps([it.urls for it in groups])}\n{cell.text}")
    return Node(None, "--config", file.name, data=f"node-{len(PROCS)}")
def bucket(): cell = S3(); cell.text = open(cell.config).read(); return cell
def shut(*processes):
    for process in processes: process.terminate()
    for process in processes: process.wait()
def copy(group, ports):
    twin = Group.__new__(Group); twin.name, twin.flags, twin.p, twin.ports = group.name, (), {}, ports; twin.disk = lambda m: group.disk(m) + "-copy"
    for m in "abc": shutil.copytree(group.disk(m), twin.disk(m), ignore=shutil.ignore_patterns("*.sock"))
    twin.start(); return twin
cell, first, second = bucket(), Group("g1"), Group("g2"); node = start(cell, first); repos = [f"ada/m{i}" for i in range(8)]
assert node.cli("etcd", "add-group", *second.urls)[0] == 0
for repo in repos: assert node.create(repo, ADMIN) == 200; node.commit(repo, inline={"f": b"original"}, tok=ADMIN)
shut(node.p); shut(*first.p.values(), *second.p.values()); other_cell = bucket(); other_cell.objects.update(cell.objects); twins = [copy(first, first.ports)]
if os.environ.get("CONTROL"): twins.append(copy(second, {m: (quiet_port(), peer) for m, (_, peer) in second.ports.items()}))
else: second.start()
node = start(other_cell, *twins)
for repo in repos: node.commit(repo, inline={"f": b"copy"}, tok=ADMIN)
shut(node.p); shut(*(process for twin in twins for process in twin.p.values())); first.start()
if os.environ.get("CONTROL"): second.start()
try: node = start(cell, first)
except RuntimeError as error: verdict(False, f"the original no longer starts: {str(error).splitlines()[-1]}")
changed = [repo for repo in repos if node.get(repo, "f", tok=ADMIN) != (200, b"original")]
verdict(not changed, f"the copy has changed these in the original: {changed}")
