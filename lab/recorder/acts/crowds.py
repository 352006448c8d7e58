"""Gateways are asked for twice what their link can send, and hold downloads, while the packs of those are compacted (P62)."""

import contextlib
import subprocess
import time
from collections.abc import Iterator
from typing import Any

from acts.readings import REPO, pull
from owner import Owner

# A file must be far larger than a socket's buffers, or no gateway would see that its link is full.
SIZE, LINK_MBIT, PACE = 24_000_000, 1000, "15MB/s"
DOWNLOADS, SECONDS = 160, 12


def play(stage: Any) -> None:
    estate = stage.estate
    estate.env["TESSERA_DOWNLOAD_PACE"] = PACE
    stage.open()
    stage.migrate()
    stage.strike_a_node()
    owner, cleaner = stage.owner("popular", "P62"), stage.owner("cleaner", "P62")
    assert owner.make(REPO) and cleaner.make("ada/doomed")
    for family in range(6):  # each file that is pulled shares the pack of a longer one, which is purged
        longer = cleaner.file(f"crowd-{family}", 0, 2 * SIZE)
        assert cleaner.save("ada/doomed", longer) and owner.save(REPO, owner.file(f"crowd-{family}", 1, SIZE))
    doomed = cleaner.files_of("ada/doomed")

    def purge_one() -> None:
        time.sleep(1.5)
        if doomed:
            cleaner.purge("ada/doomed", doomed.pop().etag)

    def download(number: int) -> None:
        puller: Owner = stage.owner(f"puller{number}", "P62")
        time.sleep(number * SECONDS / DOWNLOADS)
        saved = puller.rng.choice(owner.saved)
        pull(puller, saved.path, saved.file, range(puller.rng.choice([0, puller.rng.randrange(SIZE // 2)]), SIZE), is_spoilt=False)

    with narrow_link(estate), stage.meanwhile(purge_one, stage.sweep):
        stage.together(download, range(DOWNLOADS))
    held = sum(estate.metric(node, "tessera_admission_holds_total") for node in estate.nodes)
    stage.measure("P62", "the downloads that were held", held, least=10)
    owner.read_all(last=True)
    stage.close()


@contextlib.contextmanager
def narrow_link(estate: Any) -> Iterator[None]:
    """All that the gateways send to clients shares it. It is no fault, and so excuses nothing."""
    lines = ["qdisc add dev lo root handle 1: htb", f"class add dev lo parent 1: classid 1:1 htb rate {LINK_MBIT}mbit quantum 65536"]
    lines += [f"filter add dev lo parent 1: protocol ip u32 match ip sport {estate.port(node)} 0xffff flowid 1:1" for node in estate.nodes]
    subprocess.run(["tc", "-batch", "-"], input="\n".join(lines), text=True, check=True)
    yield
    subprocess.run(["tc", "qdisc", "del", "dev", "lo", "root"], check=True)
