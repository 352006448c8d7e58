"""What the short acts have in common: an estate of their own, some ordinary load beside them, and an operator who follows the guides.

The load is judged as in the long act. What the act itself does is marked in the record, and is judged by ledger.py.
"""
import contextlib
import multiprocessing
import random
import shutil
import signal
import threading
import time

import stories
from cast import play, read_back, together
from estate import Estate, Stuck
from judge import SLACK
from operators import Operator, shuffled
from owner import Owner
from wire import Client, Record, now

BYSTANDERS = {stories.write: 2, stories.read: 2, stories.move_refs: 1, stories.churn: 2}


class ActRecord(Record):
    def add(self, **entry):
        super().add(act=True, **entry)


class ShortPlan(stories.Plan):
    """A few shelves, and a load that lasts until it is told to end."""

    def __init__(self, seed):
        super().__init__(seed, seconds=0, stint=0, calm=0)
        self.ended = multiprocessing.RawValue("b")

    def running(self):
        return not self.ended.value

    def long_shelves(self):
        return []

    def pick(self, rng):
        return rng.choice(self.shelves())


class Stage:
    def __init__(self, act, options, folder):
        self.act, self.options, self.rng = act, options, random.Random(f"{options.seed}/{act}")
        self.estate, self.plan = Estate(options, folder, git=False), ShortPlan(options.seed)
        self.shared, self.record = Record(f"{options.out}/record.jsonl"), ActRecord(f"{options.out}/record.jsonl")
        self.faults, self.operator = Operator(self.estate, self.shared, self.plan), Operator(self.estate, self.record, self.plan)
        self.operator.struck, self.record.phase = self.faults.struck, "load"
        self.strikes, self.load = shuffled(self.rng, ["kill", "pause", "term"]), None

    def open(self, *hub_flags):
        estate = self.estate
        estate.legacy_flags += hub_flags
        estate.start("legacy")
        stories.seed_legacy_hub(Client(self.shared, "seed", [estate.legacy], seed=self.plan.seed), self.plan)
        self.open_store()
        self.load = multiprocessing.get_context("fork").Process(target=play, args=[BYSTANDERS, estate, self.shared, self.plan])
        self.load.start()

    def open_store(self):
        """With no legacy hub, and no load."""
        estate = self.estate
        estate.up(*["--bucketed"] * (self.plan.seed % 4 == 3))
        self.shared.phase = "load"
        self.shared.add(op="run", name=self.act, seed=self.plan.seed, embedded=estate.embedded, t0=now(), wall=time.time(), nodes={n: estate.port(n) for n in estate.nodes})

    def stop_load(self):
        self.plan.ended.value = True
        self.load.join()

    def read_back_load(self):
        self.shared.phase = "end"
        read_back(self.shared, self.estate.gateways)

    def close(self):
        self.stop_load()
        self.read_back_load()

    def owner(self, name, promise, token="ada"):
        return Owner(self.record, name, self.estate, token, self.plan.seed, promise)

    def together(self, task, arguments):
        together(self.shared, [lambda a=argument: task(a) for argument in arguments])

    def measure(self, promise, what, found, least=0, most=2 ** 62):
        self.record.add(op="amount", promise=promise, what=what, found=found, least=least, most=most)

    # The operator.

    def command(self, *words, **more):
        """With `promise`, the ledger holds the command to the exit code `expect`, and to naming each of `mentions`."""
        return self.operator.run("command", *words, **more)

    def must(self, promise, *words, expect=0, **more):
        return self.command(*words, promise=promise, expect=expect, **more)

    def start_migration(self):
        return not self.must("P27", "migrate", "start", "--rate", "unlimited")["exit"]

    def migrate(self):
        self.start_migration()
        if not (waited := self.must("P27", "migrate", "wait", "--timeout", "80s"))["exit"]:
            self.note_migrated(waited)

    def note_migrated(self, command, **which):
        """After this command, no purge may be put off."""
        for record in (self.shared, self.record):
            record.add(op="migrated", t0=command["t0"], t1=now(), **which)

    def await_switches(self, repos, blocked={}):
        """Those that have switched. One that never does is a breach, and holds up nothing else. `blocked` has the reason why some must not."""
        self.command("migrate", "wait", "--timeout", "45s")
        switched = set()
        for repo in [*repos, *self.plan.shelves()]:
            status = (asked := self.command("migrate", "status", f"models/{repo}"))["result"]
            self.record.add(op="outcome", repo=repo, result=status, blocked_by=blocked.get(repo))
            if status.get("stage") == "switched":
                switched.add(repo)
                self.note_migrated(asked, repo=repo)
        return switched

    def verify(self):
        """The first run takes in what reached the legacy hub late, and reports it."""
        self.command("migrate", "verify", limit=60)
        return self.must("P29", "migrate", "verify", mentions=['"legacy_can_be_turned_off": true'], limit=60)

    def collect(self, *flags):
        for _ in range(2):
            self.must("P35", "gc", "run", *flags)

    # Faults.

    @contextlib.contextmanager
    def meanwhile(self, *steps):
        """Repeats each step on a thread of its own, at least once, until the block ends."""
        ended = threading.Event()
        def repeat(step):
            step()
            while not ended.wait(.5):
                step()
        thread = threading.Thread(target=self.together, args=[repeat, steps])
        thread.start()
        try:
            yield
        finally:
            ended.set()
            thread.join()

    def strike_a_node(self):
        time.sleep(self.rng.uniform(.3, 1.5))
        self.faults.guarded(self.faults.strike, next(self.strikes), self.rng.choice(self.estate.nodes), self.rng.uniform(.5, 2))

    def sweep(self):
        self.faults.run("gc", "gc", "run", "--grace", "0s")

    def restart(self, names):
        """One at a time. A node's caches are then empty. What follows is too late to be excused by it."""
        for name in names:
            self.faults.strike("term", name, 0)
        time.sleep(SLACK)

    def stop_nodes(self):
        for node in self.estate.nodes:
            self.estate.kill(node, signal.SIGTERM)

    def start_nodes(self):
        for node in self.estate.nodes:
            self.estate.start(node)


def run(act, script, options, folder):
    stage = Stage(act, options, folder)
    def perform(_):
        try:
            script(stage)
            stage.record.add(op="curtain")
        except Stuck as error:
            stage.shared.add(op="stuck", error=str(error))
    try:
        stage.together(perform, [None])
    finally:
        if stage.load:
            stage.load.kill()
        shutil.copytree(f"{stage.estate.cluster}/logs", f"{options.out}/logs")
        for name in list(stage.estate.pids):
            stage.estate.kill(name)
