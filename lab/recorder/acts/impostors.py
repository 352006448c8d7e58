"""Disks come back old, are cloned, swapped and emptied under their servers, and rot (P120)."""

import os
import shutil
import time
from typing import Any

from disks import flip_bits
from estate import until
from holders import Holders

CLONES_PORT = 7060


def play(stage: Any) -> None:
    holders = Holders(stage, "P120")
    with holders.under_load():
        for harm in stage.rng.sample([put_back, clone, swap, empty_while_served, rot], 5):
            harm(holders)
            holders.await_repair()
            holders.count_copies()
    holders.end()


def put_back(holders: Holders) -> None:
    estate, (name,) = holders.estate, holders.some(1)
    with holders.stage.faults.fault("old-disk", name):
        with estate.frozen(name):
            time.sleep(0.2)
            estate.copy_disk(name)
        time.sleep(8)
        estate.kill(name)
        estate.old_disk(name)
        estate.start(name)


def clone(holders: Holders) -> None:
    """The clone is lost for good afterwards, with whatever it has acknowledged."""
    estate, (name,) = holders.estate, holders.some(1)
    with holders.stage.faults.fault("cloned", name):
        with estate.frozen(name):
            time.sleep(0.2)
            estate.copy_disk(name)
        estate.serve_disk("clone", name, f"{estate.folder}/old-{name}", CLONES_PORT)
        time.sleep(8)
        estate.kill("clone")
        estate.start(name)
        holders.await_repair()


def swap(holders: Holders) -> None:
    estate, names = holders.estate, holders.some(2)
    first, second = (f"{estate.cluster}/{name}" for name in names)
    with holders.stage.faults.fault("swapped", "disks"):
        holders.stage.together(estate.kill, names)
        for old, new in [(first, first + ".out"), (second, first), (first + ".out", second)]:
            os.rename(old, new)
        holders.stage.together(estate.start, names)
        time.sleep(3)


def empty_while_served(holders: Holders) -> None:
    """As when a file system is unmounted."""
    estate, (name,) = holders.estate, holders.some(1)
    lost, folder = holders.ids_of([name]), f"{estate.cluster}/{name}"
    with holders.stage.faults.fault("emptied", name):
        with estate.frozen(name):
            time.sleep(0.2)
            for entry in os.scandir(folder):
                shutil.rmtree(entry) if entry.is_dir() else os.remove(entry)
        holders.await_repair(lost)


def rot(holders: Holders) -> None:
    """Two copies of each large file, so that a read has to find the third. It excuses no failure."""
    stage, cell, sound = holders.stage, holders.cell, {}
    for key in holders.keys:
        sound[key] = cell.versions_of(key)
        for path in stage.rng.sample(cell.copies_of(key), 2):
            flip_bits(path, stage.rng.sample(range(os.path.getsize(path)), 3))

    def unmended() -> int:
        return sum(cell.versions_of(key) != sound[key] for key in holders.keys)

    until("the scrub has mended the rot", lambda: not unmended(), 150, pause=1)
    stage.measure("P120", "the large files that have a rotten copy after a scrub", unmended(), most=0)
