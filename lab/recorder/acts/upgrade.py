"""In the middle of a migration the processes change to the new build, one at a time. Two nodes come back with clocks that are wrong (P53)."""
import glob
import time

from programs import TOOLS


def play(stage):
    estate, options = stage.estate, stage.options
    estate.use(options.older or options.binaries)
    stage.open()
    owner = stage.owner("steady", "P53")
    assert owner.make("ada/early") and owner.make("ada/late")
    def work():
        for repo in owner.holders:
            owner.work(repo)
            owner.work(repo)
    with stage.meanwhile(work):
        stage.must("P27", "migrate", "start", *(f"--repository=models/{repo}" for repo in ["ada/early", *stage.plan.shelves()[:2]]))
        time.sleep(3)
        estate.use(options.binaries)
        for node in estate.nodes:
            stage.restart([node])
        stage.restart(estate.named("etcd"))

        # Less than the life of any URL, token or upload, so that a clock excuses nothing. S3 itself refuses one that is 15 minutes off.
        (faketime,) = glob.glob(f"{TOOLS}/saboteurs/root/usr/lib/*/faketime/libfaketimeMT.so.1")
        for node, offset in zip(stage.rng.sample(estate.nodes, 2), ["+2h", "-2h"] if estate.embedded else ["+10m", "-10m"]):
            estate.own_env[node] = {"LD_PRELOAD": faketime, "FAKETIME": offset, "FAKETIME_DONT_FAKE_MONOTONIC": "1"}
            stage.faults.strike("kill", node, 0)
        with stage.meanwhile(stage.sweep):
            stage.migrate()
            time.sleep(6)
    stage.stop_load()
    stage.verify()
    estate.kill("legacy")
    stage.collect("--grace", "0s")
    owner.read_all(last=True)
    stage.read_back_load()
