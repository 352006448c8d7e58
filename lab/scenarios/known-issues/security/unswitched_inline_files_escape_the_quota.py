"""P46: an account has a quota of 10 MB, and a repository that has not switched. It commits inline files through a gateway, 5 MB at a time. They count only
once they have been imported, so none is refused until then. With CONTROL=1 the repository has switched, and the 403 comes in time."""
hub = Legacy(); hub.create("ada/m"); node = Node(hub.url); assert node.cli("quota", "set", "ada", "10MB")[0] == 0; taken = 0
flags = () if os.environ.get("CONTROL") else ("--no-switch",); assert node.migrate(*flags) == 0
for n in range(8):
    try: node.commit("ada/m", inline={f"{n}.txt": rnd(2_500_000, n).hex().encode()}); taken += 5
    except AssertionError as refusal: assert refusal.args[0][1] == 403, refusal; break
    if n == 3: node.migrate(*flags); node.cli("quota", "set", "ada", "10MB"); node.cli("quota", "show", "ada")
assert node.migrate() == 0; node.cli("quota", "show", "ada")
verdict(taken <= 10, f"{taken} MB were acknowledged under a quota of 10")
