"""Nodes and disk servers run with wrong keys and with none, and a stranger sends noise to every disk server (P122)."""

import contextlib
import socket
import subprocess
import time
from collections.abc import Iterator
from typing import Any

from disks import save_large
from estate import DISK_KEYS
from holders import Holders
from wire import send

KEY, DELETE_KEY = DISK_KEYS
WRONG = "a-key-that-is-long-enough-and-mistyped"
PORT = 7060


def play(stage: Any) -> None:
    holders, estate = Holders(stage, "P122"), stage.estate
    with holders.under_load():
        send_noise(holders)
        (name,) = holders.some(1)
        with stage.faults.fault("wrong-keys", name):
            estate.kill(name)
            estate.serve_disk("misfit", name, f"{estate.cluster}/{name}", PORT, {KEY: WRONG, DELETE_KEY: WRONG + "-too"})
            time.sleep(8)
            estate.kill("misfit")
            estate.start(name)
        holders.await_repair()
        holders.count_copies()
    words = ["disk", "serve", "--listen", f"127.0.0.1:{PORT}", "--disk", f"{estate.folder}/keyless", *estate.store]
    for missing in DISK_KEYS:
        stage.must("P122", *words, env={missing: ""}, expect=2, mentions=[missing], limit=10)
    stage.stop_load()
    for keys in ({KEY: WRONG}, {KEY: ""}, {KEY: WRONG, DELETE_KEY: DISK_KEYS[KEY]}):
        read_without_the_key(holders, keys)
    for delete_key in (WRONG, "", DISK_KEYS[KEY]):
        delete_without_the_key(holders, delete_key)
    holders.end()


def send_noise(holders: Holders) -> None:
    """It excuses no failure, and no server may end."""
    rng = holders.stage.rng
    for name in holders.names:
        for noise in [b"GET / HTTP/1.1\r\n\r\n", b"\xff" * 64, bytes(64), *(rng.randbytes(2**power) for power in range(21))]:
            with contextlib.suppress(OSError), socket.create_connection(("127.0.0.1", holders.estate.disk_port(name)), 2) as stranger:
                stranger.sendall(noise)
    holders.stage.measure("P122", "the processes that noise has ended", len(holders.estate.ended_by_itself()), most=0)


@contextlib.contextmanager
def misfit(estate: Any, keys: dict[str, str]) -> Iterator[bool]:
    """One more node. Says whether it serves."""
    command = [estate.tessera, "serve", "--name", "misfit", "--listen", f"127.0.0.1:{PORT}", "--admin-listen", f"127.0.0.1:{PORT + 1}"]
    command += [*estate.legacy_of_nodes(), *estate.store, "--data", f"{estate.folder}/misfit"]
    with open(f"{estate.cluster}/logs/misfit.log", "ab") as log:
        node = subprocess.Popen(command, env=estate.env | keys, stdout=log, stderr=log)
    try:
        time.sleep(6)
        yield send("GET", f"http://127.0.0.1:{PORT}/health/ready").status == 200
    finally:
        node.kill()
        node.wait()


def read_without_the_key(holders: Holders, keys: dict[str, str]) -> None:
    with misfit(holders.estate, keys) as is_ready:
        holders.stage.measure("P122", "the nodes that serve without the store's key", int(is_ready), most=0)


def delete_without_the_key(holders: Holders, delete_key: str) -> None:
    """The other nodes are down, so that only this one can collect."""
    stage, owner = holders.stage, holders.keeper
    file, key = save_large(stage, owner, "ada/kept", family=owner.unique())
    owner.purge("ada/kept", file.etag)
    with stage.faults.fault("term", "every node"):
        stage.stop_nodes()
        with misfit(holders.estate, {DELETE_KEY: delete_key}):
            for _ in range(2):
                stage.command("gc", "run", "--grace", "0s", node=f"http://127.0.0.1:{PORT + 1}", limit=20)
        stage.measure("P122", "the copies that are left by a node without the second key", len(holders.cell.holders_of(key)), least=3)
        stage.start_nodes()
