"""All but two disk servers are down, and later every disk is full (P42, P123)."""

import os
import subprocess
from typing import Any

from estate import DISK_SERVERS, until
from holders import Holders


def play(stage: Any) -> None:
    estate = stage.estate
    for number in range(DISK_SERVERS):
        os.makedirs(disk := f"{estate.cluster}/disk-{number}")
        subprocess.run(["mount", "-t", "tmpfs", "-o", "size=400m,mode=700", "none", disk], check=True)
    holders = Holders(stage, "P123")
    stage.stop_load()
    owner = stage.owner("hoarder", "P123")
    assert owner.make(repo := "ada/hoard")

    down = stage.rng.sample(holders.names, DISK_SERVERS - 2)
    with stage.faults.fault("kill", "most disks"):
        stage.together(estate.kill, down)
        saves = sum(bool(owner.save(repo, owner.weights())) for _ in range(2))
        stage.measure("P123", "the uploads that were acknowledged with two machines up", saves, most=0)
        left = [it for it, key in zip(holders.keeper.saved, holders.keys, strict=True) if set(holders.cell.holders_of(key)) - set(down)]
        unread = sum(holders.keeper.read(saved) != 200 for saved in left)
        stage.measure("P123", "the files that have a disk left, and could not be read", unread, most=0)
        stage.together(estate.start, down)
        holders.await_repair()
    assert owner.save(repo, owner.weights())

    with stage.faults.fault("full-disk", "store"):
        with owner.noting(tolerated=[507]):
            for size in (24_000_000, 3_000_000, 300_000):
                while owner.save(repo, owner.weights(size)):
                    pass
        owner.read_all()
        stage.restart([*estate.nodes, *holders.names[:2]])
        for file in owner.files_of(repo)[1:11]:
            owner.purge(repo, file.etag)
        stage.collect("--grace", "0s")
        with owner.noting(tolerated=[507]):
            until("there is room again", lambda: owner.save(repo, owner.weights(3_000_000)), 90, pause=2)
    holders.owners.append(owner)
    holders.count_copies()
    holders.end()
