"""Before the switch, an owner purges the file `model`, which then is in no listing. Her commit of `model/config.json` is refused with a 400,
since the legacy hub still has that file. It lands if she deletes the file that she cannot see."""
weights = rnd(9000, 1); hub = Legacy(); hub.create("ada/m"); hub.commit("ada/m", {"model": weights}); node = Node(hub.url); node.purge("ada/m", weights)
assert node.get("ada/m", "model")[0] == 404
try: node.commit("ada/m", inline={"model/config.json": b"{}"}); refusal = None
except AssertionError as error: refusal = error; node.commit("ada/m", inline={"model/config.json": b"{}"}, delete=["model"])
verdict(refusal is None, f"a file that no listing shows was in the way: {refusal}")
