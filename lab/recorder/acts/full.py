"""The embedded store's disk fills, and so do a cluster's bucket and its etcd groups. It must go on reading, and be able to restart, purge and collect (P42)."""
import os
import subprocess
import time

from disks import Cell, etcd_members, set_full
from judge import SLACK


def play(stage):
    estate = stage.estate
    if estate.embedded:
        os.mkdir(disk := f"{estate.folder}/store", 0o700)
        subprocess.run(["mount", "-t", "tmpfs", "-o", "size=300m,mode=700", "none", disk], check=True)
    stage.open()
    stage.migrate()
    owner, repo = stage.owner("hoarder", "P42"), "ada/hoard"
    assert owner.make(repo)
    if not estate.embedded:
        owner.gateways = estate.gateways[:1]  # each S3 gateway counts by itself, so together they would overshoot the limit
        limit_bucket(stage, "300M")
    with stage.faults.fault("full-disk", "store"):
        with owner.noting(tolerated=[507]):
            for size in (24_000_000, 3_000_000, 300_000, 20_000):
                while owner.save(repo, owner.weights(size)):
                    pass
        owner.gateways = estate.gateways
        owner.read_all()
        stage.restart(estate.nodes)
        for file in owner.files_of(repo)[:4]:
            owner.purge(repo, file.etag)
        stage.collect("--grace", "0s")
        if not estate.embedded:  # each S3 gateway remembers the bucket's size for ten minutes
            stage.restart(estate.named("rgw"))
    owner.save(repo, owner.weights(3_000_000))
    if not estate.embedded:
        limit_bucket(stage, "10G")
        fill_metadata(stage, owner, repo)
    owner.read_all(last=True)
    stage.must("P42", "check", "--read-data")
    stage.close()


def limit_bucket(stage, size):
    cell = Cell(stage.estate)
    cell.administer("quota", "set", "--quota-scope=bucket", f"--bucket={cell.bucket['bucket']}", f"--max-size={size}")
    cell.administer("quota", "enable", "--quota-scope=bucket", f"--bucket={cell.bucket['bucket']}")


def fill_metadata(stage, owner, repo):
    """A full etcd takes purges, deletions and collections. For other writes the runbook has the operator raise its quota."""
    assert owner.make(spare := "ada/spare") and owner.save(spare, owner.weights())
    groups = dict(etcd_members(stage.estate).values()).values()
    with stage.faults.fault("full-disk", "metadata"):
        for url in groups:
            set_full(url, True)
        with owner.noting(tolerated=[507]):
            for file in (owner.weights(), owner.text()):
                owner.save(repo, file)
        owner.read_all()
        stage.restart(stage.estate.nodes[:1] + stage.estate.named("etcd")[:1])
        owner.purge(repo, owner.files_of(repo)[-1].etag)
        owner.remove(spare)
        stage.collect("--grace", "0s")
        owner.read_all()
        for url in groups:
            set_full(url, False)
        time.sleep(SLACK)
    owner.save(repo, owner.weights())
