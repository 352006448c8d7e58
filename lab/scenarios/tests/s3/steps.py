"""Steps of the scenarios in the Rust files."""

from site_under_test import MIB, at, collect, get, keys, noise, put, s3, tessera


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
