"""A worker is cut off from the legacy hub for the whole of a `verify`. One node, and then all, are cut off from the cell (P12, P27, P29)."""
import time


def play(stage):
    stage.open()
    estate, owner = stage.estate, stage.owner("patient", "P12")
    with owner.at_hub():
        for number in range(40):
            assert owner.make(repo := f"ada/small-{number}") and owner.save(repo, owner.weights(20_000))
    stage.migrate()
    stage.command("migrate", "verify")
    with stage.faults.fault("slow", "legacy"):  # so that a `verify` lasts until every worker has taken a share
        estate.kill("legacy")
        estate.start("legacy", "--delay", "150ms")

    lame, sound = stage.rng.sample(estate.nodes, 2)
    with stage.faults.fault("cut-legacy", lame), estate.cut(lame, "legacy"):
        stage.must("P29", "migrate", "verify", node=sound, limit=60, mentions=['"legacy_can_be_turned_off": true'])

    for nodes, target in [] if estate.embedded else [([lame], lame), (estate.nodes, "rgw")]:
        stage.restart(nodes)
        with stage.meanwhile(lambda: owner.work("ada/small-0"), stage.sweep):
            with stage.faults.fault("cut-cell", target), estate.cut_from_cell(nodes):
                time.sleep(6)
            time.sleep(3)
    stage.stop_load()
    stage.verify()
    owner.read_all(last=True)
    stage.read_back_load()
