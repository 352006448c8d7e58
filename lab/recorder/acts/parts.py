"""Old clients upload in parts, in any order and through any gateway, while their repositories switch and nodes are struck (P63)."""

import functools
import time
from typing import Any

from disks import flipped
from owner import Owner
from wire import File

PART = 1 << 20


class PartOwner(Owner):
    """She sends one part twice, first with other bytes. Now and then she leaves those, and must be refused."""

    def upload(self, repo: str, file: File, *_: Any) -> bool:
        with self.op("offer", repo=repo, etag=file.etag) as entry:
            asked = {"operation": "upload", "transfers": ["basic", "multipart"], "objects": [{"oid": file.etag, "size": len(file.data)}]}
            reply = self.json(entry, "POST", f"/{repo}.git/info/lfs/objects/batch", asked)
        if not reply:
            return False
        action, is_false = reply["objects"][0]["actions"]["upload"], self.rng.random() < 0.2
        size, urls = int(action["header"]["chunk_size"]), {int(key): url for key, url in action["header"].items() if key.isdigit()}
        parts = {number: file.data[(number - 1) * size : number * size] for number in urls}
        spoilt, etags = self.rng.choice(list(parts)), {}
        sound = [part for part in self.rng.sample(list(parts.items()), len(parts)) if not (is_false and part[0] == spoilt)]
        for number, data in [(spoilt, flipped(parts[spoilt], 0)), *sound]:
            with self.op("part", repo=repo) as entry:
                etags[number] = self.ask(entry, "PUT", self.anywhere(urls[number]), data).headers.get("ETag")
            if entry["status"] != 200:
                return False
        done = {"oid": file.etag, "parts": [{"partNumber": number, "etag": etags[number]} for number in sorted(etags)]}
        if is_false:
            self.attempt(repo, "POST", self.anywhere(action["href"]), done, forbidden="one of its parts has other bytes")
            return False
        with self.op("put", repo=repo, etag=file.etag) as entry:
            entry["whole"] = self.ask(entry, "POST", self.anywhere(action["href"]), done).whole
            entry["status"] *= entry["whole"]
        return entry["status"] == 200


def play(stage: Any) -> None:
    estate = stage.estate
    estate.env["TESSERA_UPLOAD_PART_SIZE"] = "1MiB"
    stage.open()
    owners = [PartOwner(stage.record, f"parter{number}", estate, "ada", stage.plan.seed, "P63") for number in range(5)]
    assert all([owner.make(f"ada/{owner.name}") for owner in owners])

    def strike_a_node() -> None:
        time.sleep(3)
        stage.strike_a_node()

    with stage.meanwhile(*(functools.partial(save_and_read, owner) for owner in owners), stage.sweep, stage.sweep, strike_a_node):
        for owner in owners:
            time.sleep(6)
            stage.command("migrate", "start", "--rate", "unlimited", "--repository", f"models/ada/{owner.name}", limit=10)
        time.sleep(6)
    stage.migrate()
    stage.stop_load()
    stage.verify()
    estate.kill("legacy")
    stage.collect("--grace", "0s")
    stage.restart(estate.nodes)
    for owner in owners:
        owner.read_all(last=True)
    stage.must("P63", "check", "--read-data")
    stage.read_back_load()


def save_and_read(owner: PartOwner) -> None:
    if owner.save(f"ada/{owner.name}", owner.file("parts", owner.unique(), 5 * PART + owner.rng.choice([0, 1, 70_000]))):
        owner.read(owner.saved[-1])
