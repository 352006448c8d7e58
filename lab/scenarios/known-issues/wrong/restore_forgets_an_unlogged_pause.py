"""A migration is paused while no cell takes a write, so the order is not logged. A restore from before the pause lets the migration run again.
In the control, the cell takes the entry."""
hub = Legacy(); hub.create("ada/m")
def phase(name, is_full):
    cell = S3(); flags = ("--config", cell.config); node = Node(hub.url, *flags, "--roles", "gateway", data=name); backup = f"{TMP}/{name}.backup"
    assert node.cli("migrate", "start")[0] == 0 == node.cli("backup", "create", backup, *flags, "--data", node.data)[0]
    if is_full: cell.hook = lambda method, target: (403, {}, b"<Error><Code>QuotaExceeded</Code></Error>") if method == "PUT" else None
    assert node.cli("migrate", "pause")[0] == 0; stop(node.p); cell.hook = lambda *_: None
    assert node.cli("backup", "restore", backup, *flags, "--data", f"{TMP}/{name}-restored")[0] == 0
    return json.loads(Node(hub.url, *flags, "--roles", "gateway", data=name + "-restored").cli("migrate", "status", "--json", show=False)[1])["phase"]
assert phase("control", False) == "paused", "control"
restored = phase("full", True)
verdict(restored == "paused", f"after the restore, the migration is {restored}")
