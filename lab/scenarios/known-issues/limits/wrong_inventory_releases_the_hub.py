"""The operator's token is an ordinary user's, and cannot see `ada/secret`. An inventory that is as long as the listing, and omits that repository,
has `verify` release the hub. In the control, the inventory is whole."""
hub = Legacy(); hub.create("ada/secret", private=True); hub.create("bob/m", "bob"); node = Node(hub.url, token="bob"); assert node.migrate() == 0
def releases(*names):
    with open(TMP + "/inventory", "w") as file: print(*names, sep="\n", file=file)
    return "The legacy hub can be turned off" in node.cli("migrate", "verify", "--inventory", file.name)[1]
is_released = releases("models/bob/m")
assert not releases("models/bob/m", "models/ada/secret"), "control"
verdict(not is_released, f"verify releases the hub without ada/secret: {is_released}")
