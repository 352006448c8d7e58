"""Clients of S3 and of the Hub API share a few keys, while nodes are struck and collectors run with no grace (P57, P58)."""

import functools
import time
from typing import Any

from operators import shuffled
from s3 import PART, BucketClient, open_bucket

SECONDS = 40
KEYS = [f"shared/{name}" for name in ("a", "b", "c d", "c/é", "e+f", "g", "h")]


def play(stage: Any) -> None:
    clients = open_bucket(stage, "weights", 9)
    roles = ("etcd", "osd", "rgw", "disk")
    engines = [(kind, name) for role in roles for name in stage.estate.named(role)[:2] for kind in ("kill", "pause")]
    strikes = shuffled(stage.rng, engines)

    def strike_an_engine() -> None:
        time.sleep(3)
        stage.faults.guarded(stage.faults.strike, *next(strikes), 2)

    def strike_a_node() -> None:
        time.sleep(2)
        stage.strike_a_node()

    work = [functools.partial(use_keys, client, steps) for client, steps in zip(clients, [[write], [write, read], [read]] * 3, strict=True)]
    with stage.meanwhile(*work, stage.sweep, stage.sweep, strike_a_node, *[strike_an_engine] * bool(engines)):
        time.sleep(SECONDS)
    stage.stop_load()
    stage.collect("--grace", "0s")
    stage.restart(stage.estate.nodes)
    for key in KEYS:
        clients[0].get(key)
    stage.must("P57", "check", "--read-data")
    stage.read_back_load()


def use_keys(client: BucketClient, steps: list[Any]) -> None:
    for _ in range(20):
        client.rng.choice(steps)(client, client.rng.choice(KEYS))


def write(client: BucketClient, key: str) -> None:
    """Half of the files come from a pool of four, so that several keys name one, and it is let go and named again."""
    rng = client.rng
    file = client.file("keys", rng.choice([client.unique(), rng.randrange(4)]), 300_000)
    way = rng.choices(["put", "swap", "create", "copy", "remove", "parts"], [4, 4, 2, 2, 3, 1])[0]
    if way == "parts":
        client.put_in_parts(key, client.file("parts", client.unique(), 2 * PART + 70_000))
    elif way == "remove":
        client.remove(key)
    elif way == "copy" and client.put(source := f"{rng.choice([key.partition('/')[0], 'own'])}/own-{client.unique()}", file):
        client.copy(source, key, file)
        client.remove(source)
    else:
        client.put(key, file, client.get(key, "HEAD") if way == "swap" else None, if_absent=way == "create")


def read(client: BucketClient, key: str) -> None:
    way = client.rng.choice(["get", "get", "range", "list", "resolve"])
    if way == "list":
        client.list_keys("shared/", KEYS)
    elif way != "resolve":
        client.get(key, first=client.rng.randrange(1, 200_000) * (way == "range"))
    elif commit := client.resolve_key(key):
        for other in [key, *client.rng.choices(KEYS, k=2)] * 2:
            client.resolve_key(other, commit)
