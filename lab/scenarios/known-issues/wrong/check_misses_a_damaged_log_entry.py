"""The only copy of a logged revocation rots. `check --read-data` passes, although a restore will need that entry. The control is a pack that rots."""
cell = S3(); node = Node(None, "--config", cell.config); assert node.create("ada/m", ADMIN) == 200; node.commit("ada/m", {"w.bin": rnd(100_000, 1)}, tok=ADMIN)
assert node.cli("token", "revoke", json.loads(node.cli("token", "create", "ada", "--json", show=False)[1])["id"])[0] == 0
def check_after_rot(key): cell.objects[key] = bytes(len(cell.objects[key])); return node.cli("check", "--read-data")[0]
entry = next(key for key in cell.objects if "revocations" in key); assert cell.objects[entry]; code = check_after_rot(entry)
assert check_after_rot(max(cell.objects, key=lambda key: len(cell.objects[key]))) == 6, "control"
verdict(code != 0, f"check exits {code}")
