"""Keys that an import cannot simply copy, and keys that `verify` must not give up."""

import time
from contextlib import suppress
from pathlib import Path

from botocore.exceptions import ClientError
from missed_keys import switch
from site_under_test import MIB, at, get, held, keys, noise, put, s3, signed, tessera
from taking_over import ROOT, failing, finish, get_there, put_there, stopped_at


def import_three_keys() -> None:
    for name in ("deleted", "kept", "overwritten"):
        put_there(name, noise(name, MIB))
    switch()


def verify_three_keys() -> None:
    import_three_keys()
    finish()


def settle_the_keys_that_the_restore_lost() -> None:
    switch()
    said = failing("migrate", "verify")
    assert '"deleted" was left behind' in said and '"overwritten" was left behind' in said, said
    assert keys() == ["kept"]
    s3.delete_object(**at("deleted"))
    put("overwritten", get_there("overwritten"))
    finish()
    assert keys() == ["kept", "overwritten"]


def verify_fails_for_a_key_that_was_denied() -> None:
    assert signed("PUT", "/b/doubted", b"new")[0] == 503
    hidden = Path("drive/weights/b/doubted").rename("drive/../doubted")
    switch()
    hidden.rename("drive/weights/b/doubted")
    assert '"b/doubted" was left behind' in failing("migrate", "verify")
    put("b/doubted", get_there("b/doubted"))


def a_copied_key_that_vanishes_blocks() -> None:
    tessera("migrate", "start", "--no-switch")
    tessera("migrate", "wait")
    assert signed("PUT", "/b/doubted", b"new")[0] == 503
    hidden = Path("drive/weights/b/doubted").rename("drive/../doubted")
    tessera("migrate", "start")
    assert '"b/doubted" cannot be read: it has gone' in failing("migrate", "wait")
    hidden.rename("drive/weights/b/doubted")


def a_rotten_object_is_named_and_holds_back_no_other() -> None:
    rotten, *sound = (f"{number:02}" for number in range(8))
    for name in (rotten, *sound):
        put_there(name, noise(name, 3 * MIB))
    (part,) = Path("drive/weights", rotten).glob("*/part.1")
    damaged = bytearray(part.read_bytes())
    damaged[2_000_000] ^= 1
    part.write_bytes(damaged)
    # An outage looks the same, so this must not give the key up.
    tessera("migrate", "waive", ROOT, "unreadable-key")
    tessera("migrate", "start")
    while "no usable answer" not in (status := str(tessera("migrate", "status", ROOT))):
        time.sleep(0.1)
    assert f'"{rotten}"' in status, status
    assert all("x-tessera-resolve" in signed("HEAD", f"/{name}")[1] for name in sound)
    s3.delete_object(**at(rotten))
    finish()
    assert keys() == sound


def a_paced_copy_keeps_no_writer_waiting() -> None:
    for name in ("busy", "idle"):
        put_there(name, noise(name, 60 * MIB))

    def copy() -> None:
        tessera("migrate", "start", "--no-switch", "--rate", "500kB/s")
        tessera("migrate", "wait")

    with held("bucket-key-fetched", copy) as copying:
        pass
    try:
        put("busy", b"new")
    finally:
        tessera("migrate", "rate", "1GB/s")
    copying.result()
    finish()
    assert get("busy") == b"new" and get("idle") == noise("idle", 60 * MIB)


def a_refused_key_stops_no_listing_and_no_switch() -> None:
    put_there("runs/1/model", b"old")
    for name in ("runs//model", "runs/./model", "../runs/model"):
        with suppress(ClientError):
            put(name, b"new")
    assert keys() == ["runs/1/model"]
    with stopped_at("bucket-frozen"):
        assert keys() == ["runs/1/model"]
    finish()
    assert keys() == ["runs/1/model"]
