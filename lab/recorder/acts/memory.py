"""Nodes with small settings are offered many times as much, by honest clients and by silent ones. Each must stay within its settings (P47)."""
import contextlib
import re
import socket
import time
from urllib.parse import urlsplit

from acts.attacks import hold_open

MIB = 1 << 20
SETTINGS = {"CACHE": 32, "READ": 32, "UPLOAD": 256, "REQUEST": 128, "CONNECTION": 256}  # in MiB
VERIFYING = 128  # what docs/reference/settings.md allows besides, for the files of chunk clients


def play(stage):
    estate = stage.estate
    estate.env.update({f"TESSERA_{name}_MEMORY": f"{size}MiB" for name, size in SETTINGS.items()})
    stage.open()
    stage.migrate()
    stage.strike_a_node()
    node, gateway = estate.nodes[0], estate.gateways[0]
    owners, bob = [stage.owner(f"heavy{number}", "P47") for number in range(24)], stage.owner("silent", "P47", "bob")
    for owner in [*owners, bob]:
        owner.gateways = [gateway]
    assert bob.make("bob/large") and bob.save("bob/large", large := bob.weights(60 * MIB))
    at_rest, samples = resident(estate, node), []
    with stage.meanwhile(lambda: samples.append(resident(estate, node))), contextlib.ExitStack() as held:
        hold_open(held, bob, gateway)
        stall_downloads(held, bob, large)
        stage.together(save_much, owners)
        stage.together(lambda owner: owner.read_all(last=True), owners)
        time.sleep(2)
    stage.record.add(op="memory", node=node, at_rest=at_rest, peak=max(samples), allowed=sum(SETTINGS.values()) + VERIFYING)
    stage.close()


def resident(estate, node):
    """In MiB, without the program's own file."""
    with open(f"/proc/{estate.pids[node]}/status") as status:
        return int(re.search(r"RssAnon:\s+(\d+)", status.read())[1]) >> 10


def stall_downloads(held, bob, file):
    url = urlsplit(bob.locate("bob/large", file.etag, len(file.data))["url"])
    for number in range(200):
        connection = held.enter_context(socket.create_connection(("127.0.0.1", url.port)))
        connection.sendall(f"GET {url.path}?{url.query} HTTP/1.1\r\nHost: x\r\nRange: bytes={number * 250_000}-\r\n\r\n".encode())


def save_much(owner):
    if owner.make(repo := f"ada/{owner.name}"):
        owner.save(repo, owner.weights(40 * MIB))
        owner.commit(repo, "main", {f"{number}.txt": owner.file(owner.unique() + " " * 4000) for number in range(300)})
