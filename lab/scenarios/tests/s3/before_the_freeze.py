"""What the gateway does for a write that MinIO would get wrong, or that it cannot simply pass on."""

import os
import time
from pathlib import Path
from urllib.parse import urlencode

from site_under_test import BUCKET, at, get, held, keys, put, refused, s3, signed, tessera, threads
from taking_over import ROOT, failing, finish, get_there, keys_there, legacy, put_there, stopped_at, until_frozen

TAGS = {"retain": "for ever", "a": "b+c"}


def upload_of(key, body, **options):
    """The arguments that complete a new upload."""
    upload = at(key) | {"UploadId": s3.create_multipart_upload(**at(key), **options)["UploadId"]}
    part = {"PartNumber": 1, "ETag": s3.upload_part(**upload, PartNumber=1, Body=body)["ETag"]}
    return upload | {"MultipartUpload": {"Parts": [part]}}


def conditions_are_judged():
    first = put("key", b"first")["ETag"]
    second = put("key", b"second")["ETag"]
    with refused("PreconditionFailed"):
        s3.delete_object(**at("key"), IfMatch=first)
    assert get_there("key") == b"second"
    s3.delete_object(**at("key"), IfMatch=second)
    with refused("NoSuchKey"):
        put("key", b"third", IfMatch=second)
    with refused("NoSuchKey"):
        s3.complete_multipart_upload(**upload_of("key", b"third"), IfMatch=second)
    assert keys_there() == []


def long_conditional_puts_are_judged():
    first, second = os.urandom(8 << 20), os.urandom(8 << 20)
    stale = put("key", first, IfNoneMatch="*")["ETag"]
    etag = put("key", second, IfMatch=stale)["ETag"]
    for condition in ({"IfNoneMatch": "*"}, {"IfMatch": stale}):
        with refused("PreconditionFailed"):
            put("key", first, **condition)
    assert get_there("key") == second
    s3.delete_object(**at("key"))
    with refused("NoSuchKey"):
        put("key", first, IfMatch=etag)
    assert keys_there() == []


def no_write_comes_between_a_judgement_and_its_deletion():
    etag = put("key", b"first")["ETag"]
    waiting = Path(os.environ["GATES"], "bucket-write-waits")
    with held("bucket-write-judged", lambda: s3.delete_object(**at("key"), IfMatch=etag)) as deletion:
        waiting.touch()
        write = threads.submit(put, "key", b"second")
        while not (waiting.with_suffix(".reached").exists() or write.done()):
            time.sleep(0.01)
        waiting.unlink()
    deletion.result()
    write.result()
    assert get("key") == b"second"


def a_long_conditional_put_gives_way_to_a_deletion():
    etag = put("key", b"first")["ETag"]
    waiting = Path(os.environ["GATES"], "bucket-write-waits")
    with held("bucket-write-noted", lambda: s3.delete_object(**at("key"))) as deletion:
        waiting.touch()
        write = threads.submit(put, "key", os.urandom(8 << 20), IfMatch=etag)
        while not (waiting.with_suffix(".reached").exists() or write.done()):
            time.sleep(0.01)
        waiting.unlink()
    deletion.result()
    with refused("NoSuchKey"):
        write.result()
    assert keys_there() == []


def a_poll_for_a_lock_takes_no_turn():
    etag = put("lock", b"holder")["ETag"]
    with held("bucket-write-judged", lambda: s3.delete_object(**at("lock"), IfMatch=etag)) as release:
        with refused("PreconditionFailed"):
            put("lock", b"waiter", IfNoneMatch="*")
    release.result()
    put("lock", b"waiter", IfNoneMatch="*")


def a_conditional_completion_is_repeated():
    upload = upload_of("d/won", b"mine")
    with refused("ServiceUnavailable"):
        s3.complete_multipart_upload(**upload, IfNoneMatch="*")
    s3.complete_multipart_upload(**upload, IfNoneMatch="*")
    assert get("d/won") == b"mine"
    with refused("PreconditionFailed"):
        s3.complete_multipart_upload(**upload_of("d/won", b"mine"), IfNoneMatch="*")


def tags_of(client, key):
    return {it["Key"]: it["Value"] for it in client.get_object_tagging(**at(key))["TagSet"]}


def copies_keep_their_tags():
    put_there("source", b"bytes", Tagging=urlencode(TAGS), ChecksumAlgorithm="CRC32")
    copy = lambda key, **more: s3.copy_object(**at(key), CopySource=at("source"), **more)  # noqa: E731
    assert tags_of(s3, "source") == TAGS
    copy("replaced", MetadataDirective="REPLACE")
    copy("bare", TaggingDirective="REPLACE")
    s3.complete_multipart_upload(**upload_of("parts", b"bytes", Tagging=urlencode(TAGS)))
    assert [tags_of(legacy, it) for it in ("replaced", "parts", "bare")] == [TAGS, TAGS, {}]
    late = upload_of("late", b"bytes", Tagging=urlencode(TAGS))
    with stopped_at("bucket-frozen"):
        until_frozen(ROOT)
        for attempt in (
            lambda: copy("refused"),
            lambda: copy("source", MetadataDirective="REPLACE"),
            lambda: upload_of("refused", b"", Tagging="a=b"),
            lambda: s3.complete_multipart_upload(**late),
        ):
            with refused("NotImplemented"):
                attempt()
        copy("stripped", TaggingDirective="REPLACE")
    assert '"replaced" has tags' in failing("migrate", "wait")
    tessera("migrate", "waive", ROOT, "tags")
    copy("waived")
    finish()
    assert keys() == ["bare", "parts", "replaced", "source", "stripped", "waived"]
    assert "x-amz-tagging" not in signed("HEAD", "/parts")[1]


def waived_tags_refuse_no_completion():
    put_there("source", b"bytes", Tagging=urlencode(TAGS))
    tessera("migrate", "waive", ROOT, "tags")
    late = upload_of("late", b"bytes", Tagging=urlencode(TAGS))
    with stopped_at("bucket-frozen"):
        until_frozen(ROOT)
        s3.complete_multipart_upload(**late)
    assert get("late") == b"bytes" and "x-amz-tagging" not in signed("HEAD", "/late")[1]


def a_batch_goes_on_past_a_refused_key():
    names = [f"tmp/{n:02}" for n in range(40)]
    list(threads.map(put_there, names))
    answer = s3.delete_objects(Bucket=BUCKET, Delete={"Objects": [{"Key": it} for it in ["logs//a", *names]]})
    assert [it["Key"] for it in answer["Errors"]] == ["logs//a"], answer
    assert [it["Key"] for it in answer["Deleted"]] == names and keys_there() == []
    # Without its slash this is no key, and MinIO would take the request for one to delete the bucket.
    assert "Errors" in s3.delete_objects(Bucket=BUCKET, Delete={"Objects": [{"Key": "/"}]})
    legacy.head_bucket(Bucket=BUCKET)


def fill_many_top_folders():
    list(threads.map(put_there, [f"owner{n:02}/model/weights" for n in range(20)] + ["loose/file"]))


def list_the_top_folders():
    found = s3.list_objects_v2(Bucket=BUCKET, Delimiter="/")["CommonPrefixes"]
    assert [it["Prefix"] for it in found] == ["loose/", *(f"owner{n:02}/" for n in range(20))]
