"""A crowd pulls a few files from disks that fall behind, so that gateways read through each other. Keepers and disks are struck (P129)."""

import functools
import os
import time
from typing import Any

from acts.readings import REPO, pull
from disks import flip_bits
from holders import Holders
from operators import shuffled
from owner import Owner

# Together the files are larger than the gateways' caches, so keepers go on missing.
FILES, SIZE = 6, 20_000_000
PULLERS, SECONDS = 16, 30


def play(stage: Any) -> None:
    holders, estate, rng = Holders(stage, "P129"), stage.estate, stage.rng
    owner, cleaner = stage.owner("popular", "P129"), stage.owner("cleaner", "P129")
    assert owner.make(REPO) and cleaner.make("ada/doomed")
    for family in range(FILES):  # each file that is pulled shares the pack of a longer one, which is purged
        longer = cleaner.file(f"kept-by-peers-{family}", 0, 2 * SIZE)
        assert cleaner.save("ada/doomed", longer) and owner.save(REPO, owner.file(f"kept-by-peers-{family}", 1, SIZE))
    doomed = cleaner.files_of("ada/doomed")
    node_strikes = shuffled(rng, ["kill", "pause", "term", "cut-all", "cut-engines"])
    disk_strikes = shuffled(rng, ["kill", "pause", "cut-all", "cut-replies"])

    def strike(kinds: Any, names: list[str]) -> None:
        stage.faults.guarded(stage.faults.strike, next(kinds), rng.choice(names), rng.uniform(0.5, 4))
        time.sleep(rng.uniform(1, 4))

    def purge_one() -> None:
        time.sleep(SECONDS / FILES / 2)
        if doomed:
            cleaner.purge("ada/doomed", doomed.pop().etag)

    strike_a_keeper = functools.partial(strike, node_strikes, estate.nodes)
    crowd = [functools.partial(pull_some, stage.owner(f"puller{number}", "P129"), owner) for number in range(PULLERS)]
    with stage.meanwhile(*crowd):
        with stage.meanwhile(*(functools.partial(stutter, estate, name) for name in holders.names)):
            time.sleep(SECONDS / 2)
        shared = sum(estate.metric(node, "tessera_store_cache_peer_bytes_total") for node in estate.nodes)
        stage.measure("P129", "the bytes that came through keepers", shared, least=SIZE)
        with stage.meanwhile(strike_a_keeper, functools.partial(strike, disk_strikes, holders.names), purge_one, stage.sweep):
            time.sleep(SECONDS)
        holders.await_repair()
        rot(holders)
        with stage.meanwhile(strike_a_keeper):
            time.sleep(SECONDS / 2)
    holders.owners.append(owner)
    holders.end()


def pull_some(puller: Owner, owner: Owner) -> None:
    """Half of all pulls are of one file. Short ranges are not steered, and longer ones cross the ends of stripes."""
    rng = puller.rng
    for _ in range(4):
        saved, length = rng.choice([owner.saved[0], rng.choice(owner.saved)]), rng.choice([200_000, 1_500_000, 4_000_000, SIZE])
        first = rng.randint(0, SIZE - length)
        pull(puller, saved.path, saved.file, range(first, first + length), is_spoilt=False)


def stutter(estate: Any, name: str) -> None:
    """A disk that stops in the middle of a read finds that it is behind. That is no fault, and excuses nothing."""
    for _ in range(20):
        with estate.frozen(name):
            time.sleep(0.02)
        time.sleep(0.01)


def rot(holders: Holders) -> None:
    """All but one copy of each large pack. It excuses no failure."""
    rng, cell = holders.stage.rng, holders.cell
    for key in cell.large_objects():
        for path in rng.sample(copies := cell.copies_of(key), len(copies) - 1)[:2]:
            flip_bits(path, rng.sample(range(os.path.getsize(path)), 20))
