"""Tells stories on many threads, and reads back what they left."""
import collections
import concurrent.futures
import threading
import traceback

import judge
import stories
from wire import Client


def together(record, tasks):
    def guarded(task):
        try:
            task()
        except Exception:
            record.add(op="bug", error=traceback.format_exc())
    threads = [threading.Thread(target=guarded, args=[task]) for task in tasks]
    for thread in threads:
        thread.start()
    for thread in threads:
        thread.join()


def play(cast, estate, record, plan):
    def tell(story, number):
        # Some clients choose a gateway for each request. The others stay with one, so that a frozen node does not hold them all.
        gateways = estate.gateways if number % 4 == 0 else [estate.gateways[number % 3]]
        client = Client(record, f"{story.__name__}{number}", [estate.legacy] if story is stories.read_legacy_hub else gateways,
                        "quinn" if story is stories.fill_quota else "ada", plan.seed)
        memory = {}
        while plan.running():
            story(client, plan, memory)
    together(record, [lambda s=story, n=number: tell(s, n) for story, count in cast.items() for number in range(count)])


def read_back(record, gateways, left_out=()):
    files = collections.defaultdict(dict)
    for entry in judge.load(record.path):
        if "repo" in entry and not entry.get("act") and entry["phase"] in ("seed", "load"):
            files[entry["repo"]].update(entry.get("uploads") or ({entry["etag"]: entry["size"]} if entry["op"] in ("put", "duplicate", "give") and "etag" in entry else {}))
    def read(repo):
        stories.read_everything(Client(record, "reader", gateways, repo.split("/")[0]), repo, {etag: size for etag, size in files[repo].items() if etag not in left_out})
    with concurrent.futures.ThreadPoolExecutor(8) as pool:
        list(pool.map(read, files))
