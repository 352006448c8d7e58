"""A disk is replaced and pulled. Then etcd and two machines are lost together, and a backup is restored (P137, P138)."""

from typing import Any

from disks import restore
from holders import Holders


def play(stage: Any) -> None:
    holders, estate = Holders(stage, "P138"), stage.estate
    with holders.under_load():
        stage.strike_a_node()
        (name,) = holders.some(1)
        stage.must("P137", "disks", "replace", *holders.ids_of([name]), limit=150)
        holders.destroy([name])
        short = sum(len(holders.cell.holders_of(key)) < 3 for key in holders.keys)
        stage.measure("P137", "the large files on fewer than three disks, just after the replaced one is pulled", short, most=0)
        estate.start(name)
        holders.await_repair()
    stage.stop_load()
    backup = f"{estate.folder}/disasters.backup"
    stage.must("P138", "backup", "create", backup, *estate.store)
    places = [disk["machine"] for disk in holders.listed()["disks"] if disk["is_place"]]
    with stage.faults.fault("destroyed", "disks"):
        holders.destroy(stage.rng.sample(places, 2))
        is_restored = restore(stage, backup, "P138")
    if is_restored:
        stage.together(lambda owner: owner.read_all(last=True), [holders.keeper, *holders.owners])
        stage.must("P138", "check", "--read-data")
        stage.read_back_load()
