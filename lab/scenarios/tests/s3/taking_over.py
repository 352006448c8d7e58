"""A bucket that is being taken over from a real MinIO."""

import base64
import contextlib
import hashlib
import json
import os
import subprocess
import time
from pathlib import Path

import boto3
from botocore.exceptions import ClientError
from site_under_test import (
    BUCKET,
    MIB,
    at,
    collect,
    counter,
    fetch,
    get,
    held,
    keys,
    noise,
    put,
    refused,
    s3,
    tessera,
    threads,
)

ROOT = f"models/legacy/{BUCKET}.s3"
legacy = boto3.client("s3", endpoint_url=os.environ.get("LEGACY_URL"))


def put_there(key, body=b"", **options):
    return legacy.put_object(**at(key), Body=body, **options)


def get_there(key):
    return legacy.get_object(**at(key))["Body"].read()


def keys_there():
    return [it["Key"] for it in legacy.list_objects_v2(Bucket=BUCKET).get("Contents", [])]


def failing(*arguments):
    """All that a command prints, which must fail."""
    done = subprocess.run([os.environ["TESSERA"], *arguments], capture_output=True, text=True)
    assert done.returncode != 0, done.stdout
    return done.stdout + done.stderr


def finish():
    tessera("migrate", "start")
    tessera("migrate", "wait")
    report = tessera("migrate", "verify")
    assert report["legacy_can_be_turned_off"], report
    tessera("check", "--read-data")
    return report


@contextlib.contextmanager
def stopped_at(gate):
    """Starts the migration, and holds every repository at a gate while the block runs."""
    closed = Path(os.environ["GATES"], gate)
    closed.touch()
    tessera("migrate", "start")
    while not closed.with_suffix(".reached").exists():
        time.sleep(0.01)
    try:
        yield
    finally:
        closed.unlink()
        closed.with_suffix(".reached").unlink()


def name_of(prefix):
    digits = hashlib.sha256(prefix.encode()).hexdigest()[:20]
    return f"models/legacy/{BUCKET}._{prefix.strip('/').replace('/', '.')}_{digits}.s3"


def until_frozen(*repositories):
    for name in repositories:
        while tessera("migrate", "status", name)["authority"] != "tessera":
            time.sleep(0.01)


def require_listings(names):
    selections = [("", ""), ("", "/"), ("a", "/"), ("d1/", "/"), ("d1/e", "/"), ("d", "/e")]
    selections += [("d1/e2/", ""), ("", "e"), ("z", "/"), ("gone/", "/")]
    for prefix, delimiter in selections:
        rests = (name[len(prefix) :] for name in names if name.startswith(prefix))
        entries = {
            prefix + ("".join(it.partition(delimiter)[:2]) if delimiter else it) for it in rests
        }
        for size in (3, 1000):
            asked = {"Bucket": BUCKET, "Prefix": prefix, "Delimiter": delimiter}
            listed, pages = [], s3.get_paginator("list_objects_v2")
            for page in pages.paginate(**asked, PaginationConfig={"PageSize": size}):
                found = [it["Key"] for it in page.get("Contents", [])]
                listed += sorted(found + [it["Prefix"] for it in page.get("CommonPrefixes", [])])
            assert listed == sorted(entries, key=str.encode), (prefix, delimiter, size, listed)


def listings_agree():
    names = {f"d{n % 3}/e{n % 5}/{n}" for n in range(45)}
    names |= {"a-b", "a0", "a/b", "a b+c%20&<>?#", "é/日本語/x", "d1/f", "d1/e-", "gone/x/y", "e/"}
    list(threads.map(lambda name: put_there(name), names))

    def change(added, deleted):
        list(threads.map(put, added))
        s3.delete_objects(Bucket=BUCKET, Delete={"Objects": [{"Key": it} for it in deleted]})
        names.update(added)
        names.difference_update(deleted)
        require_listings(names)

    change(["d1/e2/new", "new/a/b"], ["d0/e0/0", "never/was/there"])
    with stopped_at("bucket-frozen"):
        until_frozen(ROOT)
        whole_folder = [it for it in names if it.startswith("d1/e1/")]
        change(["a1", "d1/e2/newer", "zz/a/b"], ["gone/x/y", "a0", "d2/e2/2", *whole_folder])
    finish()
    change(["last/a/b", "a0"], ["zz/a/b", "d1/f"])


def objects_stay_the_same():
    options = {"Metadata": {"mtime": "17"}, "ContentType": "text/x", "CacheControl": "no-cache"}
    bodies = {"a/empty": b"", "a/small": b"small", "b/large": noise(1, 3 * MIB), "top": b"top"}
    for name, body in bodies.items():
        put_there(name, body, **options)
    bodies["c/ours"] = noise(2, 2 * MIB)
    put("c/ours", bodies["c/ours"], **options)
    bodies["c/parts"] = noise(3, 9 * MIB)
    Path("parts").write_bytes(bodies["c/parts"])
    s3.upload_file("parts", BUCKET, "c/parts", ExtraArgs=options)
    fields = ["ETag", "LastModified", "ContentLength", *options]

    def describe(client):
        return {it: [client.head_object(**at(it))[field] for field in fields] for it in bodies}

    def require_same():
        assert describe(s3) == theirs
        for name, body in bodies.items():
            assert get(name) == body and (not body or get(name, Range="bytes=2-") == body[2:])

    theirs = describe(legacy)
    require_same()
    before = counter("store_written_bytes")
    with stopped_at("bucket-frozen"):
        require_same()
    assert finish()["keys"] == len(bodies)
    assert counter("store_written_bytes") - before == 3 * MIB + 8, "our own copies were fetched"
    for name in bodies:
        legacy.delete_object(**at(name))
    require_same()


def conditions_and_copies_work():
    large = noise(1, 20 * MIB)
    for state in ("legacy", "frozen", "switched"):
        put_there(f"a/{state}", b"old")
        put_there(f"a/{state}-large", large)
    put_there("b/other")

    def use(state):
        key, etag = f"a/{state}", f'"{hashlib.md5(b"old").hexdigest()}"'
        for condition in ({"IfNoneMatch": "*"}, {"IfMatch": '"other"'}):
            with refused("PreconditionFailed"):
                put(key, b"wrong", **condition)
        s3.copy_object(**at(f"b/{state}"), CopySource=at(key))
        put(key, b"new", IfMatch=etag)
        put(f"{key}-2", b"first", IfNoneMatch="*")
        assert [get(key), get(f"b/{state}"), get(f"{key}-2")] == [b"new", b"old", b"first"]
        replace = {"MetadataDirective": "REPLACE", "Metadata": {"a": state}}
        s3.copy_object(**at(f"{key}-large"), CopySource=at(f"{key}-large"), **replace)
        found = s3.get_object(**at(f"{key}-large"))
        assert (found["Metadata"], found["Body"].read()) == ({"a": state}, large)
        s3.copy(at(f"{key}-large"), BUCKET, f"b/{state}-large")
        assert get(f"b/{state}-large") == large
        s3.delete_object(**at(key))
        with refused("NoSuchKey"):
            get(key)

    use("legacy")
    assert keys() == keys_there()
    with stopped_at("bucket-frozen"):
        until_frozen(name_of("a/"), name_of("b/"))
        before = keys_there()
        use("frozen")
    finish()
    use("switched")
    assert keys_there() == before


def long_bodies_are_checked():
    body = noise(1, 3 * MIB)
    put("key", body)
    with refused("BadDigest"):
        put("key", body[::-1], ChecksumCRC32=base64.b64encode(bytes(4)).decode())
    assert get_there("key") == body == get("key")


def uploads_outlast_the_freeze():
    parts = [noise(n, 5 * MIB) for n in range(3)]

    def send(upload, number, body):
        answer = s3.upload_part(**upload, PartNumber=number, Body=body)
        return {"PartNumber": number, "ETag": answer["ETag"]}

    def begin(key):
        upload = at(key) | {"UploadId": s3.create_multipart_upload(**at(key))["UploadId"]}
        send(upload, 1, parts[2])
        return upload, [send(upload, 1, parts[0])]

    def end(upload, listed):
        listed = {"Parts": [*listed, send(upload, 2, parts[1])]}
        answers = [s3.complete_multipart_upload(**upload, MultipartUpload=listed) for _ in "12"]
        assert answers[0]["ETag"] == answers[1]["ETag"] == s3.head_object(**at(upload["Key"]))["ETag"]
        assert get(upload["Key"]) == parts[0] + parts[1]

    uploads = [begin(f"a/{name}") for name in ("legacy", "frozen", "switched", "aborted")]
    end(*uploads[0])
    s3.abort_multipart_upload(**uploads[3][0])
    assert get_there("a/legacy") == parts[0] + parts[1]
    assert len(s3.list_multipart_uploads(Bucket=BUCKET)["Uploads"]) == 2
    with stopped_at("bucket-frozen"):
        until_frozen(name_of("a/"))
        end(*uploads[1])
    finish()
    collect()
    end(*uploads[2])
    assert keys_there() == ["a/legacy"]


def writes_meet_the_freeze():
    put_there("late", b"old")
    with (
        held("bucket-write-forwarded", lambda: put("early", b"new")) as early,
        held("bucket-write-noted", lambda: put("late", b"new")) as late,
        stopped_at("bucket-frozen"),
    ):
        assert (get("early"), get("late")) == (b"new", b"old")
    for write in (early, late):
        with refused("ServiceUnavailable"):
            write.result()
    assert (get("early"), get("late"), get_there("late")) == (b"new", b"old", b"new")
    (note,) = finish()["notes"]
    assert '"late" has changed' in note["message"], note


def losses_are_named():
    put_there("a/tagged", b"x", Tagging="a=b")
    put_there("b/plain", b"x")
    upload = legacy.create_multipart_upload(**at("b/open"))
    legacy.put_bucket_versioning(Bucket=BUCKET, VersioningConfiguration={"Status": "Enabled"})
    rule = {"ID": "r", "Status": "Enabled", "Filter": {"Prefix": "t"}, "Expiration": {"Days": 9}}
    legacy.put_bucket_lifecycle_configuration(Bucket=BUCKET, LifecycleConfiguration={"Rules": [rule]})
    public = {"Effect": "Allow", "Principal": "*", "Action": "s3:GetObject"}
    public["Resource"] = f"arn:aws:s3:::{BUCKET}/*"
    legacy.put_bucket_policy(
        Bucket=BUCKET, Policy=json.dumps({"Version": "2012-10-17", "Statement": [public]})
    )
    reasons = ["versioning", "lifecycle", "public-access", "open-upload"]
    plan = tessera("migrate", "plan")
    assert [it.split(": ")[1] for it in plan["obstacles"]] == reasons, plan
    assert (plan["repositories"], plan["files"], plan["bytes"]) == (3, 2, 2), plan

    tessera("migrate", "start")
    words = failing("migrate", "wait")
    assert all(f"{reason}: " in words for reason in reasons), words
    put("b/more", b"y")
    assert get_there("b/more") == b"y" and tessera("status")["repositories"]["switched"] == 0
    legacy.abort_multipart_upload(**at("b/open"), UploadId=upload["UploadId"])
    for repository, reason in zip((ROOT, name_of("b/"), "*"), reasons, strict=False):
        tessera("migrate", "waive", repository, reason)
    assert 'tags: the key "a/tagged"' in failing("migrate", "wait")
    assert "has not switched" in failing("migrate", "verify")
    tessera("migrate", "waive", name_of("a/"), "tags")
    finish()
    assert get("a/tagged") == b"x"


def direct_writes_are_found():
    for name in ("a/changed", "a/deleted", "a/ours"):
        put_there(name, b"old")
    finish()
    s3.delete_object(**at("a/ours"))
    put_there("a/changed", b"new")
    put_there("a/added", b"new")
    put_there("b/added", b"new")
    legacy.delete_object(**at("a/deleted"))
    words = failing("migrate", "verify")
    assert words.count("direct-write: ") == 4 and "a/ours" not in words, words
    assert keys() == ["a/changed", "a/deleted"] and get("a/changed") == b"old"
    assert tessera("migrate", "status")["phase"] == "switched"
    put("b/added", b"new")
    tessera("migrate", "waive", name_of("a/"), "direct-write")
    assert sum("direct-write" in it["message"] for it in finish()["waived"]) == 3
    assert tessera("migrate", "status")["phase"] == "verified"


def copying_leaves_the_way_back():
    bodies = {f"{n % 2}/{n}": noise(n, MIB + n) for n in range(4)}
    for name, body in bodies.items():
        put_there(name, body)
    tessera("migrate", "start", "--no-switch")
    assert tessera("migrate", "wait")["repositories"]["converted"] == 3
    report = tessera("migrate", "verify")
    assert (report["files"], report["legacy_can_be_turned_off"]) == (4, False), report
    bodies["0/0"] = b"changed"
    put("0/0", b"changed")
    s3.delete_object(**at("1/1"))
    del bodies["1/1"]
    assert {it: get_there(it) for it in keys_there()} == bodies
    before = counter("store_written_bytes")
    tessera("migrate", "start", "--repository", name_of("0/"))
    assert tessera("migrate", "wait")["repositories"]["switched"] == 1
    assert {it: get(it) for it in keys()} == bodies
    finish()
    assert counter("store_written_bytes") == before, "what had been copied was fetched again"
    assert {it: get(it) for it in keys()} == bodies


def like_files_take_turns():
    base = noise(0, 12 * MIB)
    for version in range(8):
        body = b"header" * version + base + noise(version + 1, MIB // 8)
        digits = hashlib.sha256(body).hexdigest()
        put_there(f"{digits[:2]}/{digits}", body)
    finish()
    assert tessera("status")["stored_bytes"] < 16 * MIB, tessera("status")


def chunk_clients_wait():
    put_there("model.bin", noise(1, MIB))
    token = {"Authorization": f"Bearer {os.environ['TESSERA_ADMIN_TOKEN']}"}
    api = f"{os.environ['TESSERA_URL']}/api"

    def require_refusal():
        status, _, words = fetch("GET", f"{api}/{ROOT}/tree/main", headers=token)
        assert status == 400 and b"still being taken over" in words, (status, words)
        assert "x-tessera-resolve" not in s3.head_object(**at("model.bin"))["ResponseMetadata"]["HTTPHeaders"]

    require_refusal()
    with stopped_at("bucket-frozen"):
        require_refusal()
    finish()
    tessera("pull", f"legacy/{BUCKET}.s3", "--to", "copy", TESSERA_TOKEN=os.environ["TESSERA_ADMIN_TOKEN"])
    assert Path("copy/model.bin").read_bytes() == noise(1, MIB)
    deletion = json.dumps({"name": f"{BUCKET}.s3", "organization": "legacy"})
    headers = token | {"Content-Type": "application/json"}
    assert fetch("DELETE", f"{api}/repos/delete", deletion, headers)[0] == 400
    assert keys() == ["model.bin"]


def write_to_both_sides():
    put_there("a/theirs", b"theirs")
    put("b/ours", b"ours")


def find_nothing_served():
    for call in (keys, lambda: get("a/theirs"), lambda: get("b/ours"), lambda: put("b/ours")):
        try:
            call()
        except ClientError as error:
            assert "--legacy-bucket" in error.response["Error"]["Message"], error.response
        else:
            raise AssertionError("it was served")


def find_both_sides_served():
    assert [get(it) for it in keys()] == [b"theirs", b"ours"]
    put("c/new", b"new")
    s3.delete_object(**at("a/theirs"))
    assert keys() == ["b/ours", "c/new"]
    tessera("check", "--read-data")


def status_says_when_the_way_back_ends():
    def has_ended():
        return "Way back" in subprocess.check_output([os.environ["TESSERA"], "migrate", "status"], text=True)

    tessera("migrate", "start", "--no-switch")
    tessera("migrate", "wait")
    assert not has_ended()
    with stopped_at("bucket-frozen"):
        assert has_ended() and tessera("migrate", "status")["repositories"]["switched"] == 0
