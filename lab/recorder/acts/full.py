"""The embedded store's disk fills. It must go on reading, and be able to restart, purge and collect (P42)."""
import os
import subprocess


def play(stage):
    os.mkdir(disk := f"{stage.estate.folder}/store", 0o700)
    subprocess.run(["mount", "-t", "tmpfs", "-o", "size=300m,mode=700", "none", disk], check=True)
    stage.open()
    stage.migrate()
    owner, repo = stage.owner("hoarder", "P42"), "ada/hoard"
    assert owner.make(repo)
    with stage.faults.fault("full-disk", "store"):
        with owner.noting(tolerated=[507]):
            for size in (24_000_000, 3_000_000, 300_000, 20_000):
                while owner.save(repo, owner.weights(size)):
                    pass
        owner.read_all()
        stage.restart(stage.estate.nodes)
        for file in owner.files_of(repo)[:4]:
            owner.purge(repo, file.etag)
        stage.collect("--grace", "0s")
    owner.save(repo, owner.weights(3_000_000))
    owner.read_all(last=True)
    stage.must("P42", "check", "--read-data")
    stage.close()
