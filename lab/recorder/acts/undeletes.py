"""Owners purge files and delete repositories, and the operator undoes that, in a race with collectors that have no grace (P66)."""

import functools
import time
from typing import Any

from owner import Owner

SECONDS = 40


def play(stage: Any) -> None:
    stage.open()
    stage.migrate()
    owners = [stage.owner(f"regretful{number}", "P66") for number in range(5)]
    calm: list[bool] = []
    stage.together(lambda owner: calm.extend(regret(stage, owner, stage.collect)), owners)
    stage.measure("P66", "the undeletes that succeeded within the grace", sum(calm), least=3 * len(owners))

    def strike_a_node() -> None:
        time.sleep(3)
        stage.strike_a_node()

    def sweep() -> None:
        time.sleep(stage.rng.uniform(0, 4))
        stage.sweep()

    raced: list[bool] = []

    def race(owner: Owner) -> None:
        raced.extend(regret(stage, owner, lambda: time.sleep(owner.rng.choice([0, 0, 0.3, 1, 3]))))

    for collector in stage.sweep, sweep:  # few undeletes beat collectors that never rest
        with stage.meanwhile(*(functools.partial(race, owner) for owner in owners), collector, collector, strike_a_node):
            time.sleep(SECONDS)
    stage.measure("P66", "the undeletes that won the race", sum(raced), least=5)
    stage.measure("P66", "the undeletes that lost it", raced.count(False), least=1)
    stage.stop_load()
    stage.collect("--grace", "0s", "--upload-timeout", "0s")
    stage.restart(stage.estate.nodes)
    for owner in owners:
        owner.read_all(last=True)
    stage.must("P66", "check", "--read-data")
    stage.read_back_load()


def regret(stage: Any, owner: Owner, hesitate: Any) -> list[bool]:
    """Two files are purged. One comes back before its repository is deleted, and one after. Says which undeletes succeeded."""
    repo, files, outcomes = f"ada/{owner.unique()}", [owner.weights(), owner.weights(1500), owner.weights(), owner.text()], []
    if not (owner.make(repo) and all(owner.save(repo, file) for file in files) and all(owner.purge(repo, file.etag) for file in files[:2])):
        return []
    identity, own = owner.holders[repo], owner.saved[-len(files) :]

    def undelete(op: str, **file: str) -> bool:
        """It goes into the record as the write that has the same effect. A refusal is fair, and must change nothing."""
        hesitate()
        with owner.op(op, repo=repo, identity=identity, tool="undelete", tolerated=[409], **file) as entry:
            done = stage.command("undelete", repo, *file.values(), limit=40)
            is_refused = any(f'"kind":"{kind}"' in done["error"] for kind in ("not_found", "conflict"))
            entry.update(status=409 if is_refused else 0 if done["exit"] else 200, error=done["error"][-300:])
        for saved in own:
            owner.read(saved)
        outcomes.append(entry["status"] == 200)
        return outcomes[-1]

    first, second = owner.rng.sample(files[:2], 2)
    undelete("put", etag=first.etag)
    if owner.delete(repo) == 200 and undelete("create"):
        undelete("put", etag=second.etag)
        owner.save(repo, owner.weights())
    return outcomes
