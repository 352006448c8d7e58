"""Disks lose their power, and with it all that was not synced: in a migration, and after it. On the cluster the operator also vouches for a member (P13, P53)."""
import signal
import time

from disks import etcd_members
from drives import Drive
from estate import DISK_SERVERS


def play(stage):
    estate = stage.estate
    if estate.embedded:
        drives = dict.fromkeys(estate.nodes, Drive(estate, f"{estate.folder}/store"))
    else:
        disk_servers = [f"disk-{number}" for number in range(DISK_SERVERS * estate.has_disks)]
        drives = {name: Drive(estate, f"{estate.cluster}/{name}") for name in estate.nodes + [f"etcd-{number}" for number in range(6)] + disk_servers}
    stage.open()
    owners = [stage.owner(f"saver{number}", "P53") for number in range(4)]
    assert all(owner.make(f"ada/{owner.name}") for owner in owners)
    everything = estate.nodes + [name for role in ("etcd", "mon", "osd", "rgw", "disk") for name in estate.named(role)]

    def cut_power(names):
        time.sleep(stage.rng.uniform(1, 3))
        with stage.faults.fault("power-loss", names[0] if len(names) == 1 else "everything"):
            lose_power(stage, drives, names)
            stage.together(estate.start, [name for name in names if name not in estate.nodes])
            stage.together(estate.start, [name for name in names if name in estate.nodes])

    with stage.meanwhile(stage.sweep, *(lambda o=owner: change_things(o) for owner in owners)):
        cut_power(everything)
        stage.must("P27", "migrate", "start", "--rate", "2MB/s")
        cut_power(everything)
        stage.migrate()
        for _ in range(4):
            cut_power(everything if estate.embedded else [stage.rng.choice(list(drives))])
        if not estate.embedded:
            vouch(stage, drives)
        time.sleep(3)
        cut_power(everything)
        time.sleep(3)
    stage.stop_load()
    stage.verify()
    estate.kill("legacy")
    stage.collect("--grace", "0s")
    for owner in owners:
        owner.read_all(last=True)
    stage.must("P53", "check", "--read-data")
    stage.read_back_load()


def change_things(owner):
    repo = f"ada/{owner.name}"
    for _ in range(8):
        owner.work(repo)
    if owner.rng.random() < .3 and (files := owner.files_of(repo)[1:]):
        owner.purge(repo, owner.rng.choice(files).etag)


def lose_power(stage, drives, names):
    """The processes end first, for none would live to see the errors of a dead disk."""
    for name in names:
        stage.estate.down.add(name)
        stage.estate.send_signal(name, signal.SIGKILL)
    stage.together(stage.estate.kill, names)
    for drive in {drives[name] for name in names if name in drives}:
        stage.record.add(op="power", folder=drive.folder, dropped=drive.lose_power())


def vouch(stage, drives):
    """One member is gone for good when a second loses power. As docs/operate/deploy.md says, the operator vouches for that one's disk."""
    estate, members = stage.estate, etcd_members(stage.estate)
    gone, stopped = stage.rng.sample([name for name, (group, _) in members.items() if group == 0], 2)
    with stage.faults.fault("gone-and-vouched", gone):
        estate.kill(gone)
        time.sleep(3)
        lose_power(stage, drives, [stopped])
        stage.must("P13", "etcd", "vouch", "--data", drives[stopped].folder)
        estate.start(stopped)
        stage.must("P13", "token", "create", "ada", "--same-accounts", "--read-only")
        estate.empty_disk(gone)
        estate.start(gone)
