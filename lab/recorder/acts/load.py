"""The long act: every story at once, while the estate migrates and every kind of process is struck."""
import functools
import multiprocessing
import os
import random
import re
import shutil
import tempfile
import time

import judge
import programs
import stories
from cast import play, read_back, together
from disks import empty_etcd
from estate import Estate, Stuck
from operators import Operator
from wire import Client, Record, now

# Each line is one process: its stories, and how many threads tell each.
CAST = [{stories.write: 6, stories.move_refs: 4},
        {stories.read: 9},
        {stories.purge_pool: 4, stories.churn: 6, stories.fill_quota: 1, stories.upload_falsely: 1, stories.read_legacy_hub: 1},
        {stories.write_to_phoenix: 4, stories.burn_phoenix: 2, stories.duplicate_shelf: 1, stories.duplicate_and_delete: 2, stories.intrude: 1, stories.show_and_hide: 3},
        {programs.push: 2, programs.pull: 2, programs.use_library: 2, programs.use_git_lfs: 1, programs.resume_with_tool: 2, programs.resume_with_library: 1},
        {programs.move_long_file: 2},
        {programs.share_long_path: 2}]


def finish(estate, operator, record):
    """With the faults over: end the migration, turn the legacy hub off, collect, and read everything through empty caches."""
    record.phase = "end"
    time.sleep(3)
    operator.run("order", "migrate", "start", "--rate", "unlimited")
    operator.run("wait", "migrate", "wait", "--timeout", "150s", limit=180)
    for _ in range(2):  # the first takes in what reached the legacy hub late, and reports it
        operator.run("verify", "migrate", "verify", limit=180)
    estate.kill("legacy")
    for _ in range(2):
        operator.run("gc", "gc", "run", "--grace", "0s", "--upload-timeout", "1s", limit=180)
    for node in estate.nodes:
        estate.kill(node)
    for node in estate.nodes:
        if not estate.embedded:
            estate.empty_disk(node)
        estate.start(node)
    read_back(record, estate.gateways)
    operator.run("check", "check", "--read-data", limit=180)
    operator.run("audit", "audit", "--limit", "100000")


def restore(estate, operator, record, plan):
    """Restores one of the backups that were made under load, after all the collections since, and reads everything again."""
    backups = [entry for entry in judge.load(record.path) if entry["op"] == "backup" and not entry["exit"]]
    if not backups:
        return
    backup, record.phase = backups[-1 - plan.seed % min(3, len(backups))], "restored"
    for node in estate.nodes:
        estate.kill(node)
    if estate.embedded:
        store = estate.store
        for name in os.listdir(store[1]):
            if name.startswith("metadata.sqlite"):
                os.remove(f"{store[1]}/{name}")
    elif estate.has_disks:  # into the groups that the disk servers know
        store = ["--data", f"{estate.folder}/restored", *estate.store]
        empty_etcd(estate)
        together(record, [functools.partial(estate.start, member) for member in estate.named("etcd")])
    else:  # into SQLite, over the same buckets
        store = ["--data", f"{estate.folder}/restored", "--config", f"{estate.folder}/restored.toml"]
        with open(estate.store[1]) as old, open(os.open(store[3], os.O_WRONLY | os.O_CREAT, 0o600), "w") as new:
            new.write(re.sub(r"\[etcd\].*?(?=\[\[cells)", "", old.read(), flags=re.S))
    def attempt(*flags, **more):
        return operator.run("restore", "backup", "restore", backup["file"], *store, *flags, limit=180, backup_began=backup["t0"], **more)
    if (done := attempt(kill_after=random.Random(plan.seed).uniform(.3, 3))).get("interrupted"):
        done = attempt("--resume")
    lost = re.findall(r"([0-9a-f]{64}): ", done["error"])
    if code := re.search(r"--give-up (\w+)", done["error"]):  # that is a breach, but the other files can still be judged
        done = attempt("--give-up", code[1])
    if not done["exit"]:
        estate.start("legacy")
        estate.serve("restored", 7020, *store)
        admin = "http://127.0.0.1:7021"
        if not lost:  # the restored store must be able to finish the migration, and to collect
            operator.run("order", "migrate", "start", "--rate", "unlimited", node=admin)
            for _ in range(2):  # a deletion that got no answer may need the operator's word. The judge excuses no other waiver
                operator.run("look", "migrate", "wait", "--timeout", "12s", node=admin)
                for problem in operator.run("look", "migrate", "verify", node=admin)["result"].get("problems", []):
                    if reason := re.search("went-backwards|denied", problem["message"]):
                        operator.run("waive", "migrate", "waive", problem["repository"], reason[0], node=admin)
                        operator.run("order", "migrate", "start", "--repository", problem["repository"], node=admin)
            operator.run("wait", "migrate", "wait", "--timeout", "150s", node=admin, limit=180)
            for _ in range(2):
                operator.run("verify", "migrate", "verify", node=admin, limit=180)
            operator.run("release", "backup", "release", *store)
            for _ in range(2):
                operator.run("gc", "gc", "run", "--grace", "0s", "--upload-timeout", "1s", node=admin, limit=180)
            operator.run("check", "check", "--read-data", node=admin, limit=180)
        read_back(record, ["http://127.0.0.1:7020"], lost)


def run(options, folder):
    record, estate = Record(f"{options.out}/record.jsonl"), Estate(options, folder, options.git)
    plan = stories.Plan(options.seed, options.seconds, options.stint, options.calm)
    operator = Operator(estate, record, plan)
    plan.tessera, plan.scratch = estate.tessera, tempfile.mkdtemp(dir=folder)
    try:
        estate.start("legacy")
        stories.seed_legacy_hub(Client(record, "seed", [estate.legacy], seed=plan.seed), plan)
        estate.up(*["--bucketed"] * (plan.seed % 4 == 3))
        operator.run("quota", "quota", "set", "quinn", f"{stories.QUOTA}B", limit_bytes=stories.QUOTA)
        record.phase, plan.start = "load", now()
        record.add(op="run", seed=plan.seed, seconds=plan.seconds, embedded=estate.embedded, t0=plan.start, wall=time.time(), nodes={n: estate.port(n) for n in estate.nodes})
        players = [multiprocessing.get_context("fork").Process(target=play, args=[cast, estate, record, plan]) for cast in CAST]
        for player in players:
            player.start()
        together(record, operator.chores())
        for player in players:
            player.join()
        finish(estate, operator, record)
        restore(estate, operator, record, plan)
    except Stuck as error:
        record.add(op="stuck", error=str(error))
    finally:
        shutil.copytree(f"{estate.cluster}/logs", f"{options.out}/logs")
        for name in list(estate.pids):
            estate.kill(name)
