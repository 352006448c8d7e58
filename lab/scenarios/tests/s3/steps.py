"""Steps of the scenarios in the Rust files."""

from hashlib import sha256

from site_under_test import MIB, at, client, collect, fetch, get, keys, noise, put, refused, s3, tessera


def make_the_bucket():
    assert keys() == []


def write_three_keys():
    for name in ("deleted", "kept", "overwritten"):
        put(name, noise(name, MIB))


def find_three_keys():
    assert [get(name) == noise(name, MIB) for name in keys()] == [True] * 3


def give_two_of_them_up():
    s3.delete_object(**at("deleted"))
    put("overwritten", noise(0, MIB))
    collect()


def find_the_third_alone():
    assert keys() == ["kept"] and get("kept") == noise("kept", MIB)
    put("deleted", b"again", IfNoneMatch="*")
    assert get("deleted") == b"again"
    tessera("check", "--read-data")


def block_a_file():
    leaked = noise("leaked", MIB)
    put("leaked", leaked)
    url = client(signature_version="s3v4").generate_presigned_url("get_object", at("leaked"))
    assert get("leaked") == leaked
    tessera("block", "add", sha256(leaked).hexdigest())
    put("again", leaked)
    for name in ("leaked", "again"):
        with refused("AccessDenied"):
            get(name)
    assert fetch("GET", url)[0] == 403
    tessera("block", "remove", sha256(leaked).hexdigest())
    assert fetch("GET", url)[2] == leaked
