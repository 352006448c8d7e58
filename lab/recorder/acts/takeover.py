"""A MinIO bucket is taken over, one prefix after another, while clients use those keys and nodes and MinIO are struck (P60)."""

import functools
import time
from concurrent.futures import ThreadPoolExecutor
from typing import Any
from urllib.parse import quote

import content
from acts.buckets import write
from estate import LEGACY_PORT
from judge import load, ok
from minio import CREDENTIALS, start_minio
from operators import shuffled
from s3 import PORT_OFFSET, BucketClient, tagged
from wire import now

BUCKET = "weights"
PREFIXES = [f"p{number}/" for number in range(10)]
NAMES = ["a", "b c", "d/é", "e+f", "g"]
COLD = ["0-cold", "z-cold"]  # nobody writes these, and they keep their prefix frozen for a while


def play(stage: Any) -> None:
    estate, focus, switched = stage.estate, [PREFIXES[0]], []
    put_nodes_before_minio(estate)

    def client(name: str, gateways: list[str]) -> BucketClient:
        return BucketClient(stage.record, name, gateways, stage.plan.seed, BUCKET, CREDENTIALS, "")

    seeder = client("seeder", [f"http://127.0.0.1:{LEGACY_PORT - PORT_OFFSET}"])
    with seeder.key_op("lax-probe", tolerated=[404, 412]) as entry:
        seeder.call(entry, "PUT", "/absent", b"", {"if-match": '"0"'})
    for prefix in PREFIXES[:-2]:  # the others are first written through a gateway
        assert all([seeder.put(prefix + name, seeder.file("cold", seeder.unique(), 2_000_000)) for name in COLD + NAMES[:3]])
    stage.open_store()
    clients, strikes = [client(f"s3-{number}", estate.gateways) for number in range(6)], shuffled(stage.rng, ["kill", "pause"])

    def use_keys(client: BucketClient) -> None:
        for _ in range(20):
            prefix = client.rng.choice([*focus * 4, client.rng.choice(PREFIXES)])
            client.rng.choice([write, read, read])(client, prefix + client.rng.choice(NAMES))

    def strike_a_node() -> None:
        time.sleep(2)
        stage.strike_a_node()

    def strike_minio() -> None:
        time.sleep(12)
        stage.faults.guarded(stage.faults.strike, next(strikes), "minio", stage.rng.choice([2, 6]))

    with stage.meanwhile(*[functools.partial(use_keys, it) for it in clients], stage.sweep, strike_a_node, strike_minio):
        for focus[0] in PREFIXES:
            time.sleep(2)
            name = f"models/legacy/{BUCKET}._{focus[0][:-1]}_{content.digest(focus[0].encode())[:20]}.s3"
            stage.command("migrate", "start", "--rate", "3MB/s", "--repository", name, limit=10)
            stage.command("migrate", "wait", "--timeout", "8s", limit=10)
            if stage.command("migrate", "status", name, limit=10)["result"].get("stage") == "switched":
                stage.record.add(op="prefix-switched", prefix=focus[0], t1=now())
                switched.append(focus[0])
    stage.measure("P60", "the prefixes that switched under load", len(switched), least=5)
    # A client whose node has died leaves its upload open on MinIO. Nothing else may need this waiver.
    if not all(ok(e) for e in load(stage.record.path) if e["op"] == "key-step" or "parts" in e):
        stage.command("migrate", "waive", "*", "open-upload")
    # No client has hidden a key or opened an upload past the gateways.
    for reason in ("hidden-keys", "hidden-open-uploads"):
        stage.must("P60", "migrate", "waive", "*", reason)
    elusive = add_elusive_keys(stage, seeder, clients[0])
    stage.start_migration()
    time.sleep(stage.rng.uniform(1, 4))
    stage.faults.strike("kill", "minio", 0)
    # No further start may come, since it would fetch what this one has missed.
    stage.note_migrated(stage.must("P27", "migrate", "wait", "--timeout", "80s"))
    stage.must("P60", "migrate", "verify", mentions=['"legacy_can_be_turned_off": true'], limit=60)
    estate.kill("minio")
    stage.collect("--grace", "0s")
    stage.restart(estate.nodes)
    for prefix in PREFIXES:
        clients[0].list_keys(prefix, [prefix + name for name in NAMES + COLD])
        for name in NAMES + COLD:
            clients[0].get(prefix + name)
    lost = [key for key in elusive if clients[0].call({}, "GET", f"/{key}").body != b"x"]
    stage.measure("P60", "the keys that were lost to a listing", len(lost), most=0)
    stage.must("P60", "check", "--read-data")


def add_elusive_keys(stage: Any, direct: BucketClient, client: BucketClient) -> list[str]:
    """Keys that MinIO's later pages, all its listings, or an earlier start's index leave out. They count towards no minimum."""
    folders = [f"q/{folder}/{number:04}" for folder in ("ckpt-old", "ckpt") for number in range(1200)]
    newcomers = [f"r{number}/key" for number in range(60)]
    with ThreadPoolExecutor(8) as pool:
        assert set(pool.map(lambda key: direct.call({}, "PUT", f"/{key}", b"x").status, folders + newcomers)) == {200}
    hidden = f"{folders[0]}/copy"
    assert client.call({}, "PUT", f"/{hidden}", headers={"x-amz-copy-source": f"/{BUCKET}/{folders[0]}"}).status == 200
    listed: list[str] = []
    tokens = [""]
    while tokens:
        page = client.call({}, "GET", f"?continuation-token={quote(tokens[0], safe='')}&list-type=2&prefix=q%2F").body
        listed += tagged("Key", page)
        tokens = tagged("NextContinuationToken", page)
    stage.measure("P60", "the keys that a gateway's listing left out", len(set(folders) - set(listed)), most=0)
    return [*folders, *newcomers, hidden]


def put_nodes_before_minio(estate: Any) -> None:
    start_minio(estate, "minio", LEGACY_PORT, BUCKET)
    estate.hub_for_nodes, estate.s3_port_offset = None, PORT_OFFSET
    del estate.env["TESSERA_LEGACY_TOKEN"]
    estate.env |= {"TESSERA_LEGACY_S3": estate.legacy, "TESSERA_LEGACY_BUCKET": f"{BUCKET}:1"}
    estate.env |= {"TESSERA_LEGACY_ACCESS_KEY_ID": CREDENTIALS[0], "TESSERA_LEGACY_SECRET_ACCESS_KEY": CREDENTIALS[1]}


def read(client: BucketClient, key: str) -> None:
    prefix, way = key.partition("/")[0] + "/", client.rng.choice(["get", "head", "range", "list", "cold"])
    if way == "list":
        client.list_keys(client.rng.choice([prefix] * 9 + ["p"]), [prefix + name for name in NAMES + COLD])
    elif way == "cold":
        client.get(prefix + client.rng.choice(COLD))
    else:
        client.get(key, "HEAD" if way == "head" else "GET", client.rng.randrange(1, 200_000) * (way == "range"))
