"""A bucket that is deleted between a backup and its restore."""

from site_under_test import BUCKET, MIB, at, get, noise, put, s3, tessera


def fill():
    put("weights", noise("weights", MIB))


def delete_and_collect():
    s3.delete_object(**at("weights"))
    s3.delete_bucket(Bucket=BUCKET)
    tessera("gc", "run")


def read():
    assert get("weights") == noise("weights", MIB)
