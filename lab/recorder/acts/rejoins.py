"""A whole etcd group loses its power while the guard is replacing a member, or just after a member has come back from a crash (P13, P53).

Each time it has only one bad disk, so it must come back by itself, with everything that it acknowledged.
"""
import contextlib
import os
import subprocess
import threading
import time

from acts.power import change_things, lose_power
from disks import etcd_members, flip_bits
from drives import Drive
from estate import Stuck, until

# The member's trouble, and the file on its disk whose appearance or end gives the moment.
MOMENTS = [("empty", "joining", True), ("empty", "etcd/member/wal", True), ("empty", "joining", False),
           ("unreadable", "etcd.replaced", True), ("unreadable", "etcd.replaced", False), ("crashed", "etcd", True)]


def play(stage):
    estate = stage.estate
    drives = {name: Drive(estate, f"{estate.cluster}/{name}") for name in (f"etcd-{number}" for number in range(6))}
    stage.open()
    stage.migrate()
    owners = [stage.owner(f"joiner{number}", "P13") for number in range(6)]
    assert all(owner.make(f"ada/{owner.name}") for owner in owners)
    members = etcd_members(estate)
    with stage.meanwhile(stage.sweep, *(lambda o=owner: change_things(o) for owner in owners)):
        for trouble, sign, appears in MOMENTS:
            time.sleep(2)
            member = stage.rng.choice(list(members))
            group, folder = [name for name in members if members[name][0] == members[member][0]], drives[member].folder
            with stage.faults.fault(f"{trouble}-and-power-loss", member):
                estate.kill(member)
                spoil(estate, member, trouble)
                (starting := threading.Thread(target=start_quietly, args=[estate, member])).start()
                estate.pids[member] = find_guard(folder)
                await_sign(f"{folder}/{sign}", appears)
                time.sleep(stage.rng.uniform(0, .3))
                lose_power(stage, drives, group)
                starting.join()
                stage.together(estate.start, group)
    stage.stop_load()
    stage.collect("--grace", "0s")
    stage.restart(estate.nodes)
    for owner in owners:
        owner.read_all(last=True)
    stage.must("P13", "check", "--read-data")
    stage.read_back_load()


def spoil(estate, member, trouble):
    if trouble == "empty":
        estate.empty_disk(member)
    elif trouble == "unreadable":  # both of the database's first pages
        flip_bits(f"{estate.cluster}/{member}/etcd/member/snap/db", [16, 4096 + 16])
    else:
        time.sleep(1)


def start_quietly(estate, member):
    """The power may go before the member serves."""
    with contextlib.suppress(Stuck):
        estate.lab_cluster("start", member, group=estate.group(member))


def find_guard(folder):
    def find():
        return subprocess.run(["pgrep", "-f", f"etcd run .* --data {folder} "], capture_output=True).stdout
    until("the guard runs", find)
    return os.getpgid(int(find().split()[0]))


def await_sign(path, appears):
    until(f"{path} appears", lambda: os.path.exists(path))
    if not appears:
        until(f"{path} goes", lambda: not os.path.exists(path))
