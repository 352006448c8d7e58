"""etcd groups are added and retired under load, collectors and backups, and nearly every move is struck (P68)."""

import functools
import time
from typing import Any

from disks import etcd_members, restore
from estate import until
from groups import Group
from owner import Owner

STRIKES = ["kill-nodes", "pause-nodes", "cut-node", "kill-group", "lose-replies", "empty-member", "pause-first-group", "kill-nodes"]
ACROSS = ["frozen-across-move", "cut-across-move"]


def play(stage: Any) -> None:
    estate, backup = stage.estate, f"{stage.estate.folder}/backup"
    estate.use(stage.options.older or stage.options.binaries)
    stage.open()
    owners = [stage.owner(f"mover{number}", "P68") for number in range(6)]
    stage.together(lambda owner: [owner.make(f"ada/{owner.unique()}") for _ in range(6)], owners)
    if stage.options.older:
        estate.use(stage.options.binaries)
        stage.restart(estate.nodes)
    stage.migrate()
    work = [functools.partial(write_and_read, owner) for owner in owners]

    def back_up() -> None:
        stage.must("P68", "backup", "create", backup, *estate.store)

    with stage.meanwhile(*work, stage.sweep):
        with stage.meanwhile(back_up):  # no fault excuses anything here
            stage.must("P68", "etcd", "add-group", *(lasting := Group(stage, 3)).urls())
        strike(stage, stage.rng.choice(ACROSS), lasting, "retire-group", "2")
        stage.together(estate.kill, [name for name, (group, _) in etcd_members(estate).items() if group == 1])
        kinds, interrupted = stage.rng.sample(STRIKES + ACROSS, len(STRIKES + ACROSS)), 0
        for number in range(4, 4 + len(kinds) // 2):
            group = Group(stage, number)
            interrupted += strike(stage, kinds.pop(), group, "add-group", *group.urls())
            interrupted += strike(stage, kinds.pop(), group, "retire-group", str(number))
            group.kill()
        until("enough files are saved", lambda: sum(len(owner.saved) for owner in owners) >= 450)
    stage.measure("P68", "the moves that were struck before their end", interrupted, least=len(STRIKES) // 2)
    stage.stop_load()
    stage.collect("--grace", "0s")
    stage.restart(estate.nodes)
    stage.together(Owner.read_all, owners)
    stage.must("P68", "check", "--read-data")
    stage.read_back_load()

    with stage.meanwhile(*work):
        stage.must("P68", "etcd", "retire-group", "3", "--no-wait")
        back_up()
    if restore(stage, backup, "P68"):
        lasting.kill()
        stage.together(lambda owner: owner.read_all(last=True), owners)
        stage.must("P68", "check", "--read-data")


def write_and_read(owner: Owner) -> None:
    """Each write is read back at once by its branch, so a stale answer shows as a missing or a purged file."""
    for _ in range(4):
        repo, file = owner.rng.choice(list(owner.holders)), owner.rng.choice([owner.text, owner.weights])()
        if not owner.save(repo, file, by_branch=True):
            continue
        if not file.inline and owner.rng.random() < 0.3:
            owner.purge(repo, file.etag)
        for saved in [owner.saved[-1]] * 3 + [owner.rng.choice(owner.saved)]:
            owner.read(saved)


def strike(stage: Any, kind: str, group: Group, *order: str) -> bool:
    """Gives the order, and sees it through a fault. Says whether that began in the middle of the move."""
    estate, faults, node = stage.estate, stage.faults, stage.rng.choice(stage.estate.nodes)
    if kind in ACROSS:
        with faults.fault(kind, node), estate.frozen(node) if kind == ACROSS[0] else estate.cut(node, "engines"):
            stage.must("P68", "etcd", *order)
        time.sleep(2)
        return False

    def progress() -> dict[str, Any]:
        return stage.command("etcd", "groups", limit=10)["result"]

    planned = stage.must("P68", "etcd", *order, "--no-wait")["result"]["partitions_to_move"]
    until("a partition moves", lambda: progress().get("partitions_to_move", planned) < planned)
    is_under_way = not progress().get("done")
    if kind == "kill-nodes":
        stage.together(lambda name: faults.strike("kill", name, 0), estate.nodes)
    elif kind == "pause-nodes":  # the first to wake takes the move over from one that is in the middle of a step
        seconds = dict(zip(estate.nodes, stage.rng.sample([1, 14, 14], 3), strict=True))
        stage.together(lambda name: faults.strike("pause", name, seconds[name]), estate.nodes)
    elif kind == "cut-node":
        faults.strike("cut-engines", node, 5)
    elif kind == "empty-member":
        faults.strike("empty-disk", stage.rng.choice(list(group.ports)), 1)
    elif kind == "pause-first-group":
        stage.together(lambda name: faults.strike("pause", name, 6), estate.named("etcd")[:3])
    elif kind == "kill-group":
        with faults.fault(kind, "group"):
            group.kill()
            stage.together(estate.start, group.ports)
    else:
        with faults.fault(kind, "group"), group.silenced():
            time.sleep(6)
    until(f"the move ends by itself after {kind}", lambda: progress().get("done"))
    return is_under_way
