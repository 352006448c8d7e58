"""Disks are lost for good: one, two at once, and a second during the repair of the first. Then one is drained (P119, P123)."""

import time
from typing import Any

from estate import REPAIR_AFTER
from holders import Holders


def play(stage: Any) -> None:
    holders, estate = Holders(stage, "P119"), stage.estate
    with holders.under_load():
        for count, gap in stage.rng.sample([(1, 0), (2, 0), (2, REPAIR_AFTER + stage.rng.uniform(0, 2))], 3):
            names = holders.some(count)
            with stage.faults.fault("destroyed", names[0] if count == 1 else "disks"):
                lost = holders.destroy(names[:1] if gap else names)
                time.sleep(gap)
                lost += holders.destroy(names[1:]) if gap else []
                time.sleep(2 * REPAIR_AFTER)
                for disk in lost * (count == 2):
                    stage.must("P119", "disks", "give-up", disk, "--yes")
                holders.await_repair(lost)
            holders.count_copies()
            stage.together(estate.start, names)
        drain(holders)
    holders.end()


def drain(holders: Holders) -> None:
    """It excuses no failure. A disk that has been drained is not one of the two that may be lost."""
    stage, (name,) = holders.stage, holders.some(1)
    stage.must("P123", "disks", "drain", name, limit=150)
    holders.await_repair(holders.ids_of([name]))
    holders.destroy([name])
    holders.count_copies()
