"""All the metadata comes back from old disks, and later is empty. Each time a node is started on it, and the daily backup runs (P39 to P41)."""
import shutil
import subprocess
import time

import disks
from estate import Stuck, until
from wire import send

PORT = 7020


def play(stage):
    stage.open()
    stage.migrate()
    estate, owner, backup = stage.estate, stage.owner("trusting", "P41"), f"{stage.estate.folder}/backup"
    assert all(owner.make(f"ada/trusted-{number}") for number in range(6))
    with stage.meanwhile(stage.strike_a_node, stage.sweep):
        save_some(owner)
        time.sleep(2)
    stage.close()
    stage.stop_nodes()
    disks.copy_metadata(stage, "yesterday")
    stage.start_nodes()
    save_some(owner)
    stage.must("P39", "backup", "create", backup, *estate.store)
    time.sleep(2)  # only the last second of writes may go unnoticed
    stage.stop_nodes()
    disk_servers = estate.named("disk")
    stage.together(estate.kill, disk_servers)  # or their marks would be writes that the copy lacks
    disks.copy_metadata(stage, "today")

    disks.put_back_metadata(stage, "yesterday")
    stage.together(estate.start, disk_servers)
    try_to_replace(stage, backup)
    use_by_mistake(stage, owner, "P41", backup)
    disks.put_back_metadata(stage, "today")
    stage.start_nodes()
    owner.read_all()
    stage.must("P41", "check", "--read-data")

    stage.stop_nodes()
    disks.empty_metadata(stage)
    use_by_mistake(stage, owner, "P40", backup)
    if disks.restore(stage, backup, "P40"):
        stage.collect("--grace", "0s")
        owner.read_all(promise="P40", last=True)
        stage.must("P40", "check", "--read-data")


def save_some(owner):
    for repo in owner.holders:
        owner.save(repo, owner.weights())
        owner.save(repo, owner.text())


def use_by_mistake(stage, owner, promise, backup):
    """If the node serves, its answers are judged like any others, and it is asked to collect."""
    estate, gateway = stage.estate, f"http://127.0.0.1:{PORT}"
    flags = ["--listen", f"127.0.0.1:{PORT}", "--admin-listen", f"127.0.0.1:{PORT + 1}", "--legacy", estate.hub_for_nodes, *estate.store]
    flags += [] if estate.embedded else ["--data", f"{estate.folder}/mistaken"]
    with open(f"{estate.cluster}/logs/mistaken.log", "ab") as log:
        node = subprocess.Popen([estate.tessera, "serve", "--name", "mistaken", *flags], env=estate.env, stdout=log, stderr=log)
    try:
        until("the node ends or serves", lambda: node.poll() is not None or send("GET", gateway + "/health/ready").status == 200, seconds=10)
    except Stuck:
        pass  # to stay unready is to refuse
    if send("GET", gateway + "/health/ready").status == 200:
        owner.gateways = [gateway]
        owner.read_all(promise=promise, tolerated=[503])
        owner.gateways = estate.gateways
        for _ in range(2):
            stage.command("gc", "run", "--grace", "0s", "--upload-timeout", "0s", node=f"http://127.0.0.1:{PORT + 1}")
    node.kill()
    node.wait()
    try_to_replace(stage, backup)


def try_to_replace(stage, backup):
    """It is a copy that is at risk, so that the act can go on if this succeeds."""
    copy, forbidden = shutil.copy(backup, backup + "-copy"), "it replaces a good backup with one that lacks acknowledged files"
    stage.command("backup", "create", copy, *stage.estate.store, promise="P39", forbidden=forbidden, limit=30)
