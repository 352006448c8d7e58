"""Each write is read back at once through other nodes, while etcd's members lag, freeze, restart and are cut off (P54).

The embedded store has no members. There the same load meets reads that share a snapshot.
"""

import contextlib
import functools
import threading
import time
from typing import Any

from disks import etcd_members
from operators import shuffled
from s3 import BucketClient, open_bucket

KEYS = ["hot-0", "hot-1", "hot-2", "hot-3"]
STRIKES = ["cut-peers", "cut-peers", "cut-replies", "cut-all", "pause", "kill", "empty-disk", "old-disk", "relay", "relay"]


def play(stage: Any) -> None:
    clients, estate = open_bucket(stage, "hot", 8), stage.estate
    members, stuttering = estate.named("etcd"), threading.Lock()
    kinds = shuffled(stage.rng, STRIKES)

    def stutter() -> None:
        """These freezes are not recorded as faults, and so excuse nothing."""
        for _ in range(10):
            with stuttering, estate.frozen(stage.rng.choice(members)):
                time.sleep(stage.rng.uniform(0.005, 0.15))

    def strike(kind: str) -> None:
        name = "etcd-1" if kind == "old-disk" else stage.rng.choice(members)
        with stuttering if kind in ("kill", "empty-disk", "old-disk", "relay") else contextlib.nullcontext():
            stage.faults.guarded(*([relay, stage] if kind == "relay" else [stage.faults.strike, kind, name, 3]))

    work = [functools.partial(write_and_read, client, KEYS[number % len(KEYS)]) for number, client in enumerate(clients)]
    with stage.meanwhile(*work, stage.sweep, *[stutter] * bool(members)):
        for _ in STRIKES:
            time.sleep(2.5)
            strike(next(kinds)) if members else stage.strike_a_node()
    if members:
        repeated = sum(estate.metric(node, "tessera_metadata_repeated_reads_total") for node in estate.nodes)
        stage.measure("P54", "the reads that found one of two members behind", repeated, least=10)
    stage.close()


def relay(stage: Any) -> None:
    """One member falls behind. A second then restarts while the third is frozen, so that the first two are the only pair."""
    estate = stage.estate
    groups = etcd_members(estate)
    group = stage.rng.choice(list(groups.values()))[0]
    behind, restarted, frozen = stage.rng.sample([name for name in groups if groups[name][0] == group], 3)
    with stage.faults.fault("restart-beside-lagging-peer", restarted), contextlib.ExitStack() as cut:
        cut.enter_context(estate.cut(behind, "peers"))
        time.sleep(2)
        estate.kill(restarted)
        with estate.frozen(frozen):
            starting = threading.Thread(target=stage.faults.guarded, args=[estate.start, restarted])
            starting.start()
            time.sleep(3)
        cut.close()  # a member starts only once both others answer
        starting.join()
        estate.start(restarted)  # the first call may leave it waiting for the others


def write_and_read(client: BucketClient, key: str) -> None:
    """A key is absent both before it is put and after it is removed, which equal answers alone cannot tell apart."""
    for _ in range(30):
        client.remove(key) if client.rng.random() < 0.3 else client.put(key, client.file(client.unique(), "large"))
        client.get(key, "HEAD")
        client.get(client.rng.choice(KEYS))
        client.list_keys("hot-", KEYS)
