"""An embedded store's disk is cloned, and both copies serve and collect over the same objects. Neither may harm what the other has acknowledged (P40)."""
import contextlib
import os
import time

from drives import Drive, run
from estate import until

PORT = 7020
GATEWAY, ADMIN = f"http://127.0.0.1:{PORT}", f"http://127.0.0.1:{PORT + 1}"


def play(stage):
    estate = stage.estate
    os.mkdir(objects := f"{estate.folder}/objects")
    original = Drive(estate, f"{estate.folder}/store")
    os.mkdir(f"{original.folder}/objects")
    run("mount", "--bind", objects, f"{original.folder}/objects")
    stage.open()
    stage.migrate()
    stage.strike_a_node()
    time.sleep(4)
    stage.close()

    def clone_disk(name):
        clone = Drive(estate, f"{estate.folder}/{name}", clone_of=original)
        run("mount", "--bind", objects, f"{clone.folder}/objects")
        return clone

    start_late(stage, clone_disk("late"))
    for number in range(3):
        ours, theirs = ([stage.owner(f"{side}{number}x{place}", "P40") for place in range(3)] for side in ("original", "clone"))
        for owner in ours + theirs:
            assert owner.make(repo := f"ada/{owner.name}") and owner.save(repo, owner.weights())
            # Its chunks are garbage in both copies, until its owner reuses them in one.
            assert owner.upload(repo, garbage := owner.file(owner.name, 0, 400_000)) and owner.purge(repo, garbage.etag)
        time.sleep(2)
        # Nodes write a heartbeat every five seconds, and a clone that lacks one is an old disk, which must not start.
        with contextlib.ExitStack() as frozen:
            for node in estate.nodes:
                frozen.enter_context(estate.frozen(node))
            clone = clone_disk(f"clone-{number}")
            estate.serve("clone", PORT, "--data", clone.folder)
        for owner in theirs:
            owner.gateways = [GATEWAY]
        use_both(stage, ours + theirs)
        estate.kill("clone")
        stage.stop_nodes()

        # As the runbook says, the clone's writes are fetched first, and then the original is kept.
        stage.must("P40", "backup", "take-over", "--data", clone.folder)
        estate.serve("clone", PORT, "--data", clone.folder)
        for owner in theirs:
            owner.read_all()
        estate.kill("clone")
        stage.must("P40", "backup", "take-over", *estate.store)
        stage.start_nodes()
        stage.must("P40", "backup", "release", *estate.store)
        stage.collect("--grace", "0s")
        for owner in ours:
            owner.read_all(last=True)
        stage.must("P40", "check", "--read-data")


def start_late(stage, clone):
    """A clone that starts after the original has acknowledged an upload must refuse, and leave the original alone."""
    owner = stage.owner("earlier", "P40")
    assert owner.make("ada/earlier") and owner.save("ada/earlier", owner.weights())
    stage.must("P40", "serve", "--data", clone.folder, "--listen", f"127.0.0.1:{PORT}", "--admin-listen", f"127.0.0.1:{PORT + 1}", "--legacy", stage.estate.legacy,
               expect=6, mentions=["its disk is an old one"])
    assert owner.save("ada/earlier", owner.weights())
    owner.read_all()


def use_both(stage, owners):
    """It ends once every owner has been refused, since both copies must stop answering. The store is then damaged, which a 500 says."""
    refused = set()
    def work(owner):
        with owner.noting(tolerated=[500], tolerated_code="Damaged"):
            while owner.save(f"ada/{owner.name}", owner.file(owner.name, owner.unique(), 400_000)) and owner.serial < 400:
                pass
        refused.update([owner] * (owner.serial < 400))
    def collect(node):
        time.sleep(stage.rng.uniform(0, .3))
        stage.command("gc", "run", "--grace", "0s", "--upload-timeout", "60s", node=node)
    with stage.meanwhile(lambda: collect(ADMIN), lambda: collect("node-0"), *(lambda o=owner: work(o) for owner in owners)):
        until("both clones stop answering", lambda: len(refused) == len(owners), seconds=30)
