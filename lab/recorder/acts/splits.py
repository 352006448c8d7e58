"""A store is stopped and given more partitions, in the middle of its migration and again after it. The first try is killed (P70)."""

import functools
import time
from typing import Any

from acts.regroups import write_and_read
from disks import empty_metadata


def play(stage: Any) -> None:
    stage.open()
    owners, stranger = [stage.owner(f"resident{number}", "P70") for number in range(4)], stage.owner("stranger", "P70", "bob")

    def work() -> None:
        stage.together(lambda owner: [owner.make(f"ada/{owner.unique()}") for _ in range(3)], owners)
        with stage.meanwhile(*(functools.partial(write_and_read, owner) for owner in owners), stage.sweep):
            time.sleep(6)

    work()
    early = [*owners[0].holders, *stage.plan.shelves()[:2]]
    stage.must("P27", "migrate", "start", *(f"--repository=models/{repo}" for repo in early))
    token = stage.must("P45", "token", "create", "ada", "--same-accounts")["result"]
    stage.must("P45", "token", "revoke", token["id"])
    work()
    split(stage, 100)
    stage.start_migration()
    work()
    stage.migrate()
    split(stage, 512)
    stage.must("P70", "migrate", "resume")  # A split pauses it, as any restore does. The first pause was ended by a start.
    work()

    stage.stop_load()
    stage.verify()
    stage.estate.kill("legacy")
    stage.collect("--grace", "0s", "--upload-timeout", "0s")
    stage.restart(stage.estate.nodes)
    stage.together(lambda owner: owner.read_all(last=True), owners)
    for intruder in stranger, stage.owner("revoked", "P70", token["token"]):
        for repo in owners[0].holders:
            intruder.attempt(repo, "GET", f"/api/models/{repo}", forbidden="the repository is private")
    listing = owners[0].attempt(early[0], "GET", "/api/models?author=ada&limit=1000").body.decode()
    unlisted = [repo for owner in owners for repo in owner.holders if f'"{repo}"' not in listing]
    stage.measure("P70", "the repositories that are not listed", len(unlisted), most=0)
    stage.must("P70", "check", "--read-data")
    stage.read_back_load()


def split(stage: Any, partitions: int) -> None:
    estate, backup = stage.estate, f"{stage.estate.folder}/backup"
    with stage.faults.fault("stop", "every node"):
        stage.stop_nodes()
        stage.must("P70", "backup", "create", backup, *estate.store)
        empty_metadata(stage)
        estate.env["TESSERA_PARTITIONS"] = str(partitions)
        restore = ["backup", "restore", backup, "--split", *estate.store]
        if stage.command(*restore, kill_after=stage.rng.uniform(0.1, 0.6))["exit"]:
            stage.must("P70", *restore)
        stage.start_nodes()
    stage.must("P70", "backup", "release", *estate.store)
