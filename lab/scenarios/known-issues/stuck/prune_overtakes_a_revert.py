"""An owner goes back to an old checkpoint. A prune comes between her upload and her commit, and takes that file, so the commit is refused."""
node = Node(Legacy().url); node.migrate(); node.create("ada/m"); old = rnd(200_000, 1)
for data in old, rnd(200_000, 2): node.commit("ada/m", {"w.bin": data})
def upload_and_prune(*given):
    Node.upload(node, *given); assert call("POST", node.api("ada/m") + "/prune", {"rule": {"keep_last": 1}}, "ada")[0] == 200
node.upload = upload_and_prune
try: node.commit("ada/m", {"w.bin": old})
except AssertionError as refusal: verdict(False, str(refusal))
verdict(node.get("ada/m", "w.bin") == (200, old), "the commit was acknowledged")
