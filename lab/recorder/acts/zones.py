"""Own disks in three zones turn TLS on. A disk hangs, a zone is away, another is lost, and a disk turns read-only (P122, P128)."""

import contextlib
import os
import subprocess
import time
from collections.abc import Iterator
from typing import Any

from drives import Drive, run
from estate import DISK_SERVERS, REPAIR_AFTER
from holders import Holders

ZONES = {f"disk-{number}": "abc"[number % 3] for number in range(DISK_SERVERS)}


def play(stage: Any) -> None:
    estate, rng = stage.estate, stage.rng
    drives = {name: Drive(estate, f"{estate.cluster}/{name}") for name in ZONES}
    for name, zone in ZONES.items():
        estate.own_env[name]["TESSERA_ZONE"] = zone
    holders = Holders(stage, "P128")
    away, lost = ([name for name in ZONES if ZONES[name] == zone] for zone in rng.sample("abc", 2))
    with holders.under_load():
        await_spread(holders)
        turn_on_tls(holders)
        (name,) = holders.some(1)
        with stage.faults.fault("hanging", name), hanging(drives[name]):
            time.sleep(25)
        holders.await_repair()
        with stage.faults.fault("zone-away", away[0]), contextlib.ExitStack() as faults:  # like one disk server, it excuses nothing
            for name in away:
                faults.enter_context(estate.frozen(name) if stage.options.seed % 2 else estate.cut(name, "all"))
            time.sleep(20)
        await_spread(holders)
        with stage.faults.fault("zone-destroyed", lost[0]):
            gone = holders.destroy(lost)
            time.sleep(4 * REPAIR_AFTER)
            for disk in gone:  # a volume that has not yet gone back to three zones waits for this
                stage.must("P128", "disks", "give-up", disk, "--yes")
            holders.await_repair(gone)
        holders.count_copies()
        stage.together(estate.start, lost)
        await_spread(holders)
        (name,) = holders.some(1)
        with stage.faults.fault("read-only", name):
            run("mount", "-o", "remount,abort", drives[name].folder)
            holders.await_repair(holders.ids_of([name]))
    holders.end()


def await_spread(holders: Holders) -> None:
    """Copies that a zone's absence has put elsewhere go back by themselves."""

    def count_crowded() -> int:
        return sum(len({ZONES[name] for name in holders.cell.holders_of(key)}) < 3 for key in holders.keys)

    holders.await_repair()
    deadline = time.monotonic() + 150
    while count_crowded() and time.monotonic() < deadline:
        time.sleep(1)
    holders.stage.measure("P128", "the large files that lie in fewer than three zones", count_crowded(), most=0)


@contextlib.contextmanager
def hanging(drive: Drive) -> Iterator[None]:
    """Every write to it waits, while its server goes on answering."""
    run("fsfreeze", "--freeze", drive.folder)
    try:
        yield
    finally:
        run("fsfreeze", "--unfreeze", drive.folder)


def turn_on_tls(holders: Holders) -> None:
    """Follows docs/operate/disks.md."""
    stage, estate = holders.stage, holders.estate
    authority, server = f"{estate.folder}/authority", f"{estate.folder}/server"
    signed = ["-CA", f"{authority}.pem", "-CAkey", f"{authority}.key", "-addext", "subjectAltName=IP:127.0.0.1"]
    for path, more in ((authority, []), (server, [*signed, "-addext", "basicConstraints=CA:FALSE"])):
        words = ["-subj", f"/CN={os.path.basename(path)}", "-keyout", f"{path}.key", "-out", f"{path}.pem", *more]
        subprocess.run(["openssl", "req", "-x509", "-newkey", "rsa:2048", "-nodes", *words], check=True, capture_output=True)
    estate.env["TESSERA_DISK_CA"] = f"{authority}.pem"
    stage.restart([*estate.nodes, *holders.names])
    for name in holders.names:
        estate.own_env[name] |= {"TESSERA_DISK_TLS_CERTIFICATE": f"{server}.pem", "TESSERA_DISK_TLS_KEY": f"{server}.key"}
    stage.restart(holders.names)
    greeting = ["timeout", "10", "openssl", "s_client", "-verify_return_error", "-CAfile", f"{authority}.pem", "-connect"]
    greetings = [subprocess.run([*greeting, f"127.0.0.1:{estate.disk_port(it)}"], input=b"", capture_output=True) for it in holders.names]
    stage.measure("P122", "the disk servers that do not speak TLS", sum(bool(it.returncode) for it in greetings), most=0)
