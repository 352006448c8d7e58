"""A holder is cut off or frozen while files are saved, purged and swept. It returns as two others leave (P121)."""

import time
from typing import Any

from disks import save_large
from estate import until
from holders import Holders


def play(stage: Any) -> None:
    holders, estate = Holders(stage, "P121"), stage.estate
    owner = stage.owner("changer", "P121")
    assert owner.make(repo := "ada/changing")
    for how in stage.rng.sample(["cut-all", "cut-replies", "cut-metadata", "pause"], 4):
        doomed, key = save_large(stage, owner, repo, family=how)
        absentee, *others = stage.rng.sample(holders.cell.holders_of(key), 3)
        with holders.under_load():
            with stage.faults.fault(how, absentee), estate.frozen(absentee) if how == "pause" else estate.cut(absentee, how[4:]):
                owner.purge(repo, doomed.etag)
                for _ in range(10):
                    owner.save(repo, owner.weights())
                stage.command("gc", "run", "--grace", "0s")
                time.sleep(stage.rng.choice([0, 8]))
            holders.await_repair()
        stage.restart(estate.nodes)
        with stage.faults.fault("kill", "disks"):
            stage.together(estate.kill, others)
            owner.read_all()
            stage.together(estate.start, others)
        holders.await_repair()
        await_collection(holders, key)
    holders.owners.append(owner)
    holders.end()


def await_collection(holders: Holders, key: str) -> None:
    def is_gone() -> bool:
        holders.stage.command("gc", "run", "--grace", "0s")
        return not holders.cell.holders_of(key)

    until("the purged file has left every disk", is_gone, 90)
    holders.stage.measure("P121", "the disks that have a purged file's pack", len(holders.cell.holders_of(key)), most=0)
