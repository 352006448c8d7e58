"""What the acts on the cluster's own disks share: writers who never rest, and files whose copies are counted on the disks themselves."""

import contextlib
import functools
import time
from collections.abc import Iterator
from typing import Any

from acts.regroups import write_and_read
from disks import OwnDisks, save_large
from estate import REPAIR_AFTER, until
from judge import SLACK

LARGE_FILES = 12


class Holders:
    def __init__(self, stage: Any, promise: str) -> None:
        self.stage, self.estate, self.promise = stage, stage.estate, promise
        stage.open()
        stage.migrate()
        self.cell, self.names = OwnDisks(self.estate), self.estate.named("disk")
        self.keeper = stage.owner("keeper", promise)
        assert self.keeper.make("ada/kept")
        self.keys = [save_large(stage, self.keeper, "ada/kept", f"kept-{number}")[1] for number in range(LARGE_FILES)]
        self.owners = [stage.owner(f"writer{number}", promise) for number in range(3)]
        stage.together(lambda owner: [owner.make(f"ada/{owner.unique()}") for _ in range(3)], self.owners)

    @contextlib.contextmanager
    def under_load(self) -> Iterator[None]:
        """The large files are together larger than a node's cache, so most of their reads reach a disk."""
        work = [functools.partial(write_and_read, owner) for owner in self.owners]
        with self.stage.meanwhile(*work, self.keeper.read_all, self.stage.sweep):
            yield

    def some(self, count: int) -> list[str]:
        """The holders of one of the large files, so that striking them matters."""
        return self.stage.rng.sample(self.cell.holders_of(self.stage.rng.choice(self.keys)), count)

    def listed(self) -> dict[str, Any]:
        return self.stage.command("disks", "list")["result"]

    def ids_of(self, names: list[str]) -> list[str]:
        return [disk["id"] for disk in self.listed()["disks"] if disk["machine"] in names]

    def destroy(self, names: list[str]) -> list[str]:
        """Gives the ids that are gone."""
        ids = self.ids_of(names)
        self.stage.together(self.estate.kill, names)
        for name in names:
            self.estate.empty_disk(name)
        return ids

    def await_repair(self, lost: list[str] | None = None) -> None:
        def is_repaired() -> bool:
            listed = self.listed()
            is_whole = listed.get("short_of_copies") == 0 and listed["places"] == listed["wanted_places"]
            return is_whole and not any(it["volumes"] or it["is_place"] for it in listed["disks"] if it["id"] in (lost or []))

        time.sleep(REPAIR_AFTER + SLACK)
        until("the disks are repaired", is_repaired, 150, pause=0.5)

    def count_copies(self) -> None:
        short = sum(len(self.cell.holders_of(key)) < 3 for key in self.keys)
        self.stage.measure(self.promise, "the large files that lie on fewer than three disks, when none is said to", short, most=0)

    def end(self) -> None:
        stage = self.stage
        stage.stop_load()
        stage.collect("--grace", "0s")
        stage.restart(self.estate.nodes)
        stage.together(lambda owner: owner.read_all(last=True), [self.keeper, *self.owners])
        stage.must(self.promise, "check", "--read-data")
        stage.read_back_load()
