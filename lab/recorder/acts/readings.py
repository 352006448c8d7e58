"""Crowds pull files that are only on the legacy hub, which spoils some of what it sends, while nodes are struck (P55).

Workers are all but stopped, so it is the pulls that store the files.
"""

import functools
import random
import tempfile
import time
from typing import Any

import content
import programs
from acts.lies import PROXY_PORT, Liar
from owner import Owner, Saved
from wire import File

SIZES = [300_000, 3_000_000, 12_000_000, 25_000_000, 45_000_000]
# How often the hub spoils one byte of a file, and what befalls the nodes meanwhile.
ROUNDS = [(share, struck) for share in (0, 0.5, 1) for struck in (False, True)]
XET_LIBRARIES = ["0.32.4", "0.36.0", "1.8.0", "1.23.0", "2.9.0"]
REPO = "ada/pulled"


class Spoiler(Liar):
    """Flips a bit wherever it finds one of its `marks`, each for a share of the time."""

    def __init__(self, stage: Any):
        super().__init__(stage)
        self.marks: dict[bytes, float] = {}
        self.only_once = False

    def falsify(self, path: str, body: bytes) -> None:
        return None

    def spoil(self, body: bytes) -> bytes:
        marks = self.marks
        for mark, share in list(marks.items()):
            if mark in body and random.random() < share:
                self.stage.record.add(op="spoilt")
                marks[mark] = 0 if self.only_once else share
                body = body.replace(mark, bytes([mark[0] ^ 1]) + mark[1:])
        return body


def play(stage: Any) -> None:
    spoiler, estate = Spoiler(stage), stage.estate
    estate.hub_for_nodes = f"http://127.0.0.1:{PROXY_PORT}"
    stage.open("--link-rate", "20MB")
    owner, crowd = stage.owner("patient", "P55"), [stage.owner(f"puller{number}", "P55") for number in range(6)]
    rounds = [(size, *rest) for size in SIZES for rest in ROUNDS]
    stage.rng.shuffle(rounds)
    with owner.at_hub():
        assert owner.make(REPO)
        files = [owner.weights(size) for size, *_ in rounds]
        assert all([owner.save(REPO, file) for file in files])

    stored = 0
    for number, (saved, (size, share, struck)) in enumerate(zip(owner.saved, rounds, strict=True)):
        if number == len(rounds) // 6:  # until now, pulls have stored nothing
            stage.must("P27", "migrate", "start", "--rate", "1KB/s", "--no-switch")
        at = stage.rng.choice([0, size - 40, stage.rng.randrange(size - 40)])
        spoiler.marks = {saved.file.data[at : at + 40]: share}
        pulls = [functools.partial(join_crowd, puller, saved, bool(share)) for puller in crowd]
        stage.together(lambda task: task(), pulls + [functools.partial(strike, stage, size)] * struck)
        stored = max(stored, *(estate.metric(node, "tessera_migration_copied_bytes_total") for node in estate.nodes))
    pull_by_xet(stage, spoiler, owner)
    spoiler.marks = {}
    stage.measure("P55", "the most that one node has stored of pulls", stored, least=SIZES[-2])

    stage.migrate()
    stage.stop_load()
    stage.verify()
    estate.kill("legacy")
    stage.collect("--grace", "0s")
    stage.restart(estate.nodes)
    owner.read_all(last=True)
    stage.must("P55", "check", "--read-data")
    stage.read_back_load()


def pull_by_xet(stage: Any, spoiler: Spoiler, owner: Owner) -> None:
    """hf_xet checks no hash. Its first answer may begin with wrong bytes and break off, and its retry then meets a sound file."""
    with owner.at_hub():
        assert all([owner.save(REPO, owner.weights(SIZES[-2])) for _ in XET_LIBRARIES])
    files = dict(zip(XET_LIBRARIES, owner.saved[-len(XET_LIBRARIES) :], strict=True))
    spoiler.marks, spoiler.only_once = {saved.file.data[5000:5040]: 1 for saved in files.values()}, True

    def download(release: str) -> None:
        saved, puller = files[release], stage.owner(f"xet-{release}", "P55")
        asked = {"repo": REPO, "etag": saved.file.etag, "first": 0, "asked": len(saved.file.data), "is_spoilt": True}
        with tempfile.TemporaryDirectory(dir=stage.estate.folder) as folder, puller.op("pull", tool=release, whole=False, **asked) as entry:
            if done := programs.library(entry, folder, release, True, puller.gateway(), "download", REPO, saved.path, saved.commit):
                with open(done["file"], "rb") as file:
                    entry.update(whole=True, digest=content.digest(file.read()), length=file.tell())
                stage.measure("P55", "the use of Xet", done["by_xet"], least=1)

    stage.together(download, XET_LIBRARIES)
    stage.measure("P55", "the files that hf_xet pulled unspoilt", sum(spoiler.marks.values()), most=0)


def strike(stage: Any, size: int) -> None:
    time.sleep(stage.rng.uniform(0, size / 60e6))
    stage.faults.guarded(stage.faults.strike, next(stage.strikes), stage.rng.choice(stage.estate.nodes), stage.rng.choice([0.5, 4]))


def join_crowd(puller: Owner, saved: Saved, is_spoilt: bool) -> None:
    rng, size = puller.rng, len(saved.file.data)
    for _ in range(3):
        time.sleep(rng.uniform(0, size / 100e6))
        first = rng.choice([0, rng.randrange(size)])
        last = size - 1 if rng.random() < 0.6 else rng.randrange(first, size)
        pull(puller, saved.path, saved.file, range(first, last + 1), is_spoilt)


def pull(puller: Owner, path: str, file: File, part: range, is_spoilt: bool) -> None:
    header = {"Range": f"bytes={part.start}-{part.stop - 1}"} if len(part) < len(file.data) else {}
    with puller.op("pull", repo=REPO, etag=file.etag, first=part.start, asked=len(part), is_spoilt=is_spoilt) as entry:
        answer = puller.ask(entry, "GET", f"/{REPO}/resolve/main/{path}", headers=header, follow=bool)
        if answer.status in (200, 206):
            entry.update(whole=answer.whole, length=len(answer.body), digest=content.digest(answer.body))
