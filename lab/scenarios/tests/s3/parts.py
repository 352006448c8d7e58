"""Uploads in parts."""

import base64
import hashlib
import io
import os
import time
import zlib

from site_under_test import (
    BUCKET,
    MIB,
    at,
    collect,
    counter,
    fetch,
    get,
    held,
    noise,
    put,
    refused,
    s3,
    tessera,
)


class Upload:
    def __init__(self, key, **options):
        self.names = at(key) | {
            "UploadId": s3.create_multipart_upload(**at(key), **options)["UploadId"]
        }
        self.parts = {}

    def send(self, number, body):
        etag = s3.upload_part(**self.names, PartNumber=number, Body=body)["ETag"]
        self.parts[number] = {"PartNumber": number, "ETag": etag}

    def complete(self, *numbers, **options):
        chosen = {"Parts": [self.parts[number] for number in numbers or sorted(self.parts)]}
        return s3.complete_multipart_upload(**self.names, MultipartUpload=chosen, **options)


def holds(key, body):
    """Whether the key has these bytes, and the Hub API their true SHA-256."""
    path = s3.head_object(**at(key))["ResponseMetadata"]["HTTPHeaders"]["x-tessera-resolve"]
    token = {"Authorization": f"Bearer {os.environ['TESSERA_ADMIN_TOKEN']}"}
    headers = fetch("HEAD", os.environ["TESSERA_URL"] + path, headers=token)[1]
    return get(key) == body and headers["x-linked-etag"] == f'"{hashlib.sha256(body).hexdigest()}"'


def parts_in_order_are_never_read_again():
    bodies = [noise(1, 5 * MIB), noise(2, 5 * MIB), b"end"]
    upload = Upload(
        "key", ChecksumAlgorithm="CRC32", ChecksumType="FULL_OBJECT", Metadata={"a": "b"}
    )
    for number, body in enumerate(bodies, 1):
        upload.send(number, body)
    with refused("BadDigest"):
        upload.complete(ChecksumCRC32="AAAAAA==")
    crc = base64.b64encode(zlib.crc32(b"".join(bodies)).to_bytes(4)).decode()
    md5 = hashlib.md5(b"".join(hashlib.md5(body).digest() for body in bodies))
    assert upload.complete(ChecksumCRC32=crc)["ETag"] == f'"{md5.hexdigest()}-3"'
    assert counter("store_read_bytes") == 0
    assert holds("key", b"".join(bodies)) and s3.head_object(**at("key"))["Metadata"] == {"a": "b"}


def parts_may_come_in_any_order_twice_or_in_vain():
    for sent, chosen in (
        ([3, 2, 1], [1, 2, 3]),
        ([1, 2, 3, 1], [1, 2, 3]),
        ([1, 2, 3], [1, 3]),
        ([9, 4], [4, 9]),
    ):
        upload, bodies = Upload("key"), {}
        for seed, number in enumerate(sent):
            bodies[number] = noise(seed, 5 * MIB + number)
            upload.send(number, bodies[number])
        collect()
        upload.complete(*chosen)
        collect()
        assert holds("key", b"".join(bodies[number] for number in chosen)), sent
    for body in (b"", b"tiny"):
        upload = Upload("key")
        upload.send(1, body)
        upload.complete()
        assert get("key") == body
    tessera("check", "--read-data")


def an_upload_is_completed_once_and_only_as_it_was_sent():
    upload = Upload("key")
    for number, body in enumerate([b"short", noise(1, 5 * MIB), b"end"], 1):
        upload.send(number, body)
    upload.parts[4] = upload.parts[3] | {"PartNumber": 4}
    upload.parts[5] = upload.parts[3] | {"ETag": upload.parts[1]["ETag"]}
    for code, chosen in (
        ("EntityTooSmall", [1, 2]),
        ("InvalidPartOrder", [3, 2]),
        ("InvalidPart", [2, 4]),
        ("InvalidPart", [2, 5]),
    ):
        with refused(code):
            upload.complete(*chosen)
    put("key", b"earlier")
    with refused("PreconditionFailed"):
        upload.complete(2, 3, IfNoneMatch="*")
    etag = upload.complete(2, 3)["ETag"]
    put("key", b"later")
    collect()
    assert upload.complete(2, 3)["ETag"] == etag and get("key") == b"later"
    for call in (
        lambda: upload.complete(3),
        lambda: upload.send(1, b""),
        lambda: s3.abort_multipart_upload(**upload.names),
    ):
        with refused("NoSuchUpload"):
            call()


def uploads_are_listed_until_they_are_aborted_or_idle():
    def listed(**options):
        pages = s3.get_paginator("list_multipart_uploads").paginate(
            Bucket=BUCKET, PaginationConfig={"PageSize": 1}, **options
        )
        return [
            it.get("UploadId") or it["Prefix"]
            for page in pages
            for it in page.get("Uploads", []) + page.get("CommonPrefixes", [])
        ]

    uploads = [Upload(key) for key in ("a", "a", "b/1", "b/2")]
    ids = [upload.names["UploadId"] for upload in uploads]
    assert (listed(), listed(Delimiter="/"), listed(Prefix="b")) == (ids, [*ids[:2], "b/"], ids[2:])
    for number in (1, 2, 7):
        uploads[0].send(number, noise(number, number * MIB))
    uploads[1].send(1, noise(0, MIB))
    pages = s3.get_paginator("list_parts").paginate(
        **uploads[0].names, PaginationConfig={"PageSize": 2}
    )
    assert [part["Size"] // MIB for page in pages for part in page["Parts"]] == [1, 2, 7]
    s3.abort_multipart_upload(**uploads[0].names)
    assert listed() == ids[1:]
    tessera("gc", "run", "--grace", "0s", "--upload-timeout", "0s")
    for upload in uploads[:2]:
        with refused("NoSuchUpload"):
            upload.complete(1)
    assert listed() == [] and tessera("status")["stored_bytes"] == 0


def a_completion_that_must_hash_for_long_is_kept_alive():
    upload, bodies = Upload("key"), [noise(1, 5 * MIB), b"end"]
    upload.send(2, bodies[0])
    upload.send(3, bodies[1])
    with held("part-before-hashing", upload.complete) as completion:
        time.sleep(21)
    completion.result()
    assert holds("key", b"".join(bodies))


def parts_find_the_chunks_of_an_earlier_shard():
    shards = [noise(seed, 43 * MIB) for seed in range(3)]
    for number, shard in enumerate(shards):
        s3.upload_fileobj(io.BytesIO(shard), BUCKET, f"step-1/{number}")
    before, shifted = counter("store_new_bytes"), b"a longer header" + shards[0]
    s3.upload_fileobj(io.BytesIO(shifted), BUCKET, "step-2/0")
    assert counter("store_new_bytes") - before < MIB // 4
    assert holds("step-2/0", shifted)


def open_uploads_count_against_the_quota():
    tessera("quota", "set", "ada", "12MiB")
    first, second = Upload("first"), Upload("second")
    for number in (2, 1, 1):
        first.send(number, noise(number, 5 * MIB))
    for call in (lambda: second.send(1, noise(3, 5 * MIB)), lambda: put("a", noise(3, 5 * MIB))):
        with refused("QuotaExceeded"):
            call()
    first.complete()
    second.send(1, noise(4, 2 * MIB))
    with refused("QuotaExceeded"):
        put("a", noise(3, MIB))
    s3.abort_multipart_upload(**second.names)
    put("a", noise(3, 2 * MIB))


def a_control_character_spoils_no_answer():
    upload = Upload("a\x01b")
    upload.send(1, b"text")
    assert len(s3.list_parts(**upload.names)["Parts"]) == 1
    upload.complete()
    batch = {"Objects": [{"Key": "a\x01b"}]}
    with refused("MalformedXML"):
        s3.delete_objects(Bucket=BUCKET, Delete=batch)
    assert get("a\x01b") == b"text"
    s3.delete_objects(Bucket=BUCKET, Delete=batch | {"Quiet": True})
    with refused("NoSuchKey"):
        get("a\x01b")


def open_uploads():
    listed = s3.list_multipart_uploads(Bucket=BUCKET)["Uploads"]
    return {it["Key"]: at(it["Key"]) | {"UploadId": it["UploadId"]} for it in listed}


def open_two_uploads():
    for key in ("aborted", "kept"):
        Upload(key).send(1, noise(key, MIB))


def abort_one_and_collect():
    s3.abort_multipart_upload(**open_uploads()["aborted"])
    collect()


def find_only_the_whole_part_listed():
    for key, upload in open_uploads().items():
        body = noise(key, MIB)
        chosen = {"Parts": [{"PartNumber": 1, "ETag": f'"{hashlib.md5(body).hexdigest()}"'}]}
        assert ("Parts" in s3.list_parts(**upload)) == (key == "kept")
        if key == "aborted":
            with refused("InvalidPart"):
                s3.complete_multipart_upload(**upload, MultipartUpload=chosen)
            s3.upload_part(**upload, PartNumber=1, Body=body)
        s3.complete_multipart_upload(**upload, MultipartUpload=chosen)
    assert holds("aborted", noise("aborted", MIB)) and holds("kept", noise("kept", MIB))
