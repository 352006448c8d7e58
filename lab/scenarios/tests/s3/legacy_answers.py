"""Answers of a legacy bucket that a gateway may not pass on as they are."""

import base64
import contextlib
import hashlib
import json
import os

from site_under_test import MIB, at, client, fetch, get, held, keys, noise, put, refused, s3, signed, tessera
from taking_over import BUCKET, ROOT, failing, finish, legacy, name_of, put_there, stopped_at


def blocks_hold_for_keys_that_are_only_there():
    bodies = {"theirs": noise(1, MIB), "copy": noise(2, MIB)}
    put_there("theirs", bodies["theirs"])
    put_there("other", b"other")
    put("ours", bodies["copy"])
    s3.copy_object(**at("copy"), CopySource=at("ours"))
    for body in bodies.values():
        tessera("block", "add", hashlib.sha256(body).hexdigest(), "--reason", "leaked")

    def require_blocks():
        for name in bodies:
            for options in ({}, {"Range": "bytes=5-9"}):
                with refused("AccessDenied"):
                    get(name, **options)
        assert (get("other"), get("other", Range="bytes=1-2")) == (b"other", b"th")

    require_blocks()
    with stopped_at("bucket-frozen"):
        require_blocks()
        tessera("block", "remove", hashlib.sha256(bodies["theirs"]).hexdigest())
        assert get("theirs") == bodies.pop("theirs")
    tessera("migrate", "wait")
    require_blocks()


def an_expired_upload_is_not_taken_for_completed():
    def begin(version):
        opened = s3.create_multipart_upload(**at("key"), Metadata={"version": version})
        upload = at("key") | {"UploadId": opened["UploadId"]}
        part = {"PartNumber": 1, "ETag": s3.upload_part(**upload, PartNumber=1, Body=b"x")["ETag"]}
        return upload | {"MultipartUpload": {"Parts": [part]}}

    s3.complete_multipart_upload(**begin("1"))
    second = begin("2")
    (theirs,) = legacy.list_multipart_uploads(Bucket=BUCKET, Prefix="key")["Uploads"]
    legacy.abort_multipart_upload(**at("key"), UploadId=theirs["UploadId"])
    with refused("NoSuchUpload"):
        s3.complete_multipart_upload(**second)


def one_of_a_parts_two_sendings_completes_its_upload():
    upload = at("key") | {"UploadId": s3.create_multipart_upload(**at("key"))["UploadId"]}
    first = s3.upload_part(**upload, PartNumber=1, Body=b"first")
    # This is what a second sending leaves if the legacy bucket's answer is lost.
    (theirs,) = legacy.list_multipart_uploads(Bucket=BUCKET, Prefix="key")["Uploads"]
    second = legacy.upload_part(**at("key"), UploadId=theirs["UploadId"], PartNumber=1, Body=b"second")

    def completes(part):
        with contextlib.suppress(s3.exceptions.ClientError):
            parts = [{"PartNumber": 1, "ETag": part["ETag"]}]
            return s3.complete_multipart_upload(**upload, MultipartUpload={"Parts": parts})

    if not (completes(first) or completes(second)):
        assert completes(s3.upload_part(**upload, PartNumber=1, Body=b"second"))
        raise AssertionError("known issue")


def a_header_that_cannot_be_kept_blocks():
    url = legacy.generate_presigned_url("put_object", at("key"))
    assert fetch("PUT", url, b"x", {"Content-Disposition": b"inline; filename=r\xe9sum\xe9"})[0] == 200
    tessera("migrate", "start")
    assert 'header-encoding: the key "key"' in failing("migrate", "wait")
    tessera("migrate", "waive", ROOT, "header-encoding")
    finish()
    assert get("key") == b"x"


def a_copy_keeps_its_expiry():
    put("key", b"x", Expires="Thu, 01 Jan 2099 00:00:00 GMT")
    s3.copy_object(**at("copy"), CopySource=at("key"))
    headers = s3.head_object(**at("copy"))["ResponseMetadata"]["HTTPHeaders"]
    assert headers.get("expires") == "Thu, 01 Jan 2099 00:00:00 GMT", headers


def a_copy_keeps_its_checksum():
    def described(client, key):
        found = client.head_object(**at(key), ChecksumMode="ENABLED")
        return found.get("ChecksumSHA256"), found["ResponseMetadata"]["HTTPHeaders"].get("expires")

    put_there("plain", b"x", ChecksumAlgorithm="SHA256")
    put_there("dated", b"y", ChecksumAlgorithm="SHA256", Expires="Thu, 01 Jan 2099 00:00:00 GMT")
    wanted = {f"{it}-copy": described(legacy, it) for it in ("plain", "dated")}
    assert all(checksum for checksum, _ in wanted.values())
    for name in wanted:
        s3.copy_object(**at(name), CopySource=at(name.removesuffix("-copy")))
    s3.copy_object(**at("replaced"), CopySource=at("plain"), MetadataDirective="REPLACE")
    put("forwarded", b"x", ChecksumAlgorithm="SHA256")
    s3.copy_object(**at("forwarded-copy"), CopySource=at("forwarded"))
    wanted["replaced"] = wanted["forwarded-copy"] = wanted["plain-copy"]
    assert {it: described(s3, it) for it in wanted} == wanted
    finish()
    assert {it: described(s3, it) for it in wanted} == wanted


def a_copy_onto_itself_adds_its_checksum():
    def add(key):
        options = {"MetadataDirective": "REPLACE", "Metadata": {"state": "new"}, "ChecksumAlgorithm": "SHA256"}
        return s3.copy_object(**at(key), CopySource=at(key), **options)["CopyObjectResult"]

    def described(key):
        found = s3.head_object(**at(key), ChecksumMode="ENABLED")
        return found.get("ChecksumSHA256"), found["Metadata"], get(key)

    wanted = base64.b64encode(hashlib.sha256(b"bytes").digest()).decode(), {"state": "new"}, b"bytes"
    put("forwarded", b"bytes", ChecksumAlgorithm="SHA1")
    put_there("summed", b"bytes", ChecksumAlgorithm="SHA1")
    legacy.copy_object(**at("old"), CopySource=at("forwarded"))
    for key in ("forwarded", "old"):
        assert add(key).get("ChecksumSHA256") == wanted[0] and described(key) == wanted
        assert legacy.head_object(**at(key))["Metadata"] == wanted[1]
    with refused("NotImplemented"):
        add("summed")
    assert described("summed") == (None, {}, b"bytes")
    finish()
    add("summed")
    assert [described(it) for it in keys()] == 3 * [wanted]


def a_large_copy_keeps_its_checksum():
    written = put_there("large", bytes(65 * MIB), ChecksumAlgorithm="CRC32")
    s3.copy_object(**at("copy"), CopySource=at("large"), MetadataDirective="REPLACE")
    found = s3.head_object(**at("copy"), ChecksumMode="ENABLED")
    assert found.get("ChecksumCRC32") == written["ChecksumCRC32"]


def a_leading_slash_means_the_same_in_every_state():
    def use(state):
        assert get("/uploads/old") == b"old"
        put(f"/{state}/put", b"put")
        s3.copy_object(**at(f"/{state}/copy"), CopySource=at("/uploads/old"))
        upload = at(f"/{state}/parts")
        upload["UploadId"] = s3.create_multipart_upload(**upload)["UploadId"]
        for key in (f"/{state}/parts", f"{state}/parts"):
            listed = s3.list_multipart_uploads(Bucket=BUCKET, Prefix=key).get("Uploads", [])
            assert [it["Key"] for it in listed] == [key]
            assert "Uploads" not in s3.list_multipart_uploads(Bucket=BUCKET, Prefix=key, KeyMarker=key)
        part = {"PartNumber": 1, "ETag": s3.upload_part(**upload, PartNumber=1, Body=b"part")["ETag"]}
        s3.complete_multipart_upload(**upload, MultipartUpload={"Parts": [part]})
        assert [get(f"{state}/{it}") for it in ("put", "copy", "parts")] == [b"put", b"old", b"part"]
        s3.delete_object(**at(f"/{state}/copy"))
        both = [{"Key": f"{lead}{state}/parts"} for lead in ("/", "//")]
        s3.delete_objects(Bucket=BUCKET, Delete={"Objects": both})

    put_there("/uploads/old", b"old")
    use("before")
    finish()
    use("after")
    assert keys() == ["after/put", "before/put", "uploads/old"]


def a_leading_slash_needs_no_use_before_the_switch():
    put_there("/uploads/old", b"old")
    finish()
    assert get("/uploads/old") == b"old"


def spelled(*names, slash=""):
    """The shorter keys in `a` are imported, and those in `b` are a client's own."""
    return [f"{slash}{folder}/{name}" for folder in "ab" for name in names]


def write_both_spellings():
    names = spelled("alone", "batch", "moved")
    for name in names:
        (put_there if name.startswith("a/") else put)(name, b"old")
        put(f"/{name}", b"new")
    assert keys() == [f"/{it}" for it in names] + [it for it in names if it.startswith("b/")]


def delete_the_longer_spellings():
    tessera("migrate", "waive", ROOT, "leading-slash")
    finish()
    assert len(keys()) == 12
    for name in spelled("alone"):
        with refused("PreconditionFailed"):
            s3.delete_object(**at(f"/{name}"), IfMatch=s3.head_object(**at(name))["ETag"])
        assert get(f"/{name}") == b"new" and get(name) == b"old"
        s3.delete_object(**at(f"/{name}"))
    s3.delete_objects(Bucket=BUCKET, Delete={"Objects": [{"Key": it} for it in spelled("batch", slash="/")]})
    for name in spelled("moved"):
        s3.copy_object(**at(name), CopySource=at(f"/{name}"))
        s3.delete_object(**at(f"/{name}"))
    left = dict.fromkeys(spelled("alone", "batch"), b"old") | dict.fromkeys(spelled("moved"), b"new")
    assert [(it, get(it)) for it in keys()] == sorted(left.items())


def settle_the_longer_spellings():
    tessera("migrate", "start")
    for command in ("wait", "verify"):
        assert '"/a/alone" begins with a slash' in failing("migrate", command)
    for name in spelled("alone", "batch", slash="/"):
        s3.delete_object(**at(name))
        with refused("NoSuchKey"):
            get(name)
    for name in spelled("moved"):
        s3.copy_object(**at(name), CopySource=at(f"/{name}"))
        s3.delete_object(**at(f"/{name}"))
    finish()
    assert get("/a/moved") == get("b/moved") == b"new"


def a_direct_write_is_found_although_the_key_has_changed_here():
    names = ("deleted", "rewritten")

    def change_here():
        s3.delete_object(**at("deleted"))
        put("rewritten", b"ours")

    for name in names:
        put_there(name, b"old")
    finish()
    change_here()
    finish()
    for name in names:
        put_there(name, b"direct")
    for _ in range(2):
        said = failing("migrate", "verify")
        assert all(f'"{name}" was written to the legacy bucket directly' in said for name in names), said
    change_here()
    finish()


def a_direct_write_of_the_old_bytes_is_found():
    def write_there():
        put_there("key", b"old")
        return legacy.head_object(**at("key"))["LastModified"]

    first = write_there()
    finish()
    put("key", b"ours")
    while write_there() == first:
        pass
    assert '"key" was written to the legacy bucket directly' in failing("migrate", "verify")


def old_objects_are_no_direct_writes():
    put_there("deleted", b"old")
    for name in ("early", "late"):
        put(name, b"old")
    with stopped_at("bucket-frozen"):
        put("early", b"ours")
    tessera("migrate", "wait")
    s3.delete_object(**at("deleted"))
    put("late", b"ours")
    assert s3.head_object(**at("late"))["LastModified"] < legacy.head_object(**at("late"))["LastModified"]
    finish()


def a_direct_write_just_after_the_freeze_is_found():
    put_there("report", b"old")
    with stopped_at("bucket-frozen"):
        put("report", b"ours")
        put_there("report", b"direct")
    tessera("migrate", "wait")
    assert '"report" was written to the legacy bucket directly' in failing("migrate", "verify")


def a_quota_stops_a_copy_and_no_import():
    put_there("a/old", noise(1, 2 * MIB))
    tessera("quota", "set", "legacy", "1MB")
    with refused("QuotaExceeded"):
        # A gateway hears of a quota a little later.
        while True:
            put("probe", noise(2, 2 * MIB))
    with refused("QuotaExceeded"):
        s3.copy_object(**at("b/copy"), CopySource=at("a/old"))
    s3.copy_object(**at("a/copy"), CopySource=at("a/old"))
    finish()
    assert get("a/copy") == noise(1, 2 * MIB)


def a_counted_copy_is_not_uploaded():
    forwarded_writes_share_the_quota()
    s3.delete_object(**at("c/put"))
    # Only a copy that the legacy bucket makes itself still needs its source there.
    with held("bucket-write-noted", lambda: s3.copy_object(**at("d/copy"), CopySource=at("a/old"))) as copy:
        legacy.delete_object(**at("a/old"))
    with refused("NoSuchKey"):
        copy.result()


def forwarded_writes_share_the_quota():
    put_there("a/old", noise(1, MIB))
    tessera("quota", "set", "legacy", "2500KB")
    with refused("QuotaExceeded"):
        # A gateway hears of a quota a little later.
        while True:
            put("probe", bytes(3 * MIB))
            s3.delete_object(**at("probe"))
    s3.copy_object(**at("b/copy"), CopySource=at("a/old"))
    with held("bucket-write-noted", lambda: put("c/put", noise(2, MIB))) as write, refused("QuotaExceeded"):
        s3.copy_object(**at("d/copy"), CopySource=at("a/old"))
    write.result()
    assert keys() == ["a/old", "b/copy", "c/put"]


def a_copy_does_not_pass_for_a_file_of_its_size():
    forwarded_writes_share_the_quota()
    put_there("a/other", noise(3, MIB))
    with refused("QuotaExceeded"):
        s3.copy_object(**at("b/other"), CopySource=at("a/other"))
    s3.copy_object(**at("b/again"), CopySource=at("a/old"))


def a_forwarded_overwrite_has_the_room_that_it_frees():
    forwarded_writes_share_the_quota()
    for seed in (3, 4):
        put("c/put", noise(seed, MIB))
    put("c/twin", noise(4, MIB))
    with refused("QuotaExceeded"):
        put("c/put", noise(5, MIB))


def a_forwarded_copy_keeps_its_file_counted():
    # A copy of an object that has a checksum is never left to the legacy bucket.
    plain = client(request_checksum_calculation="when_required")
    forwarded_writes_share_the_quota()
    plain.put_object(**at("c/put"), Body=noise(3, MIB))
    s3.copy_object(**at("c/step"), CopySource=at("c/put"))
    with refused("QuotaExceeded"):
        put("c/put", noise(4, MIB))
    s3.copy_object(**at("b/again"), CopySource=at("a/old"))
    for key in ("c/put", "b/copy"):
        s3.delete_object(**at(key))
        assert used_bytes() == 2 * MIB
    put("c/step", noise(4, MIB))
    finish()
    assert (get("c/step"), get("b/again")) == (noise(4, MIB), noise(1, MIB))


def a_forwarded_write_that_loses_a_race_is_counted():
    forwarded_writes_share_the_quota()
    with held("keys-before-commit", lambda: put("c/twin", noise(2, MIB))) as write:
        s3.delete_object(**at("c/put"))
    write.result()
    assert used_bytes() == 2 * MIB
    with held("bucket-write-forwarded", lambda: put("c/step", noise(2, MIB))) as write, refused("QuotaExceeded"):
        put("c/twin", noise(3, MIB))
    write.result()
    assert used_bytes() == 2 * MIB


def a_forwarded_copy_frees_the_room_of_what_it_replaces():
    put_there("old", b"old")
    put("best", noise(1, MIB))
    s3.copy_object(**at("best"), CopySource=at("best"), MetadataDirective="REPLACE")
    assert used_bytes() == MIB
    s3.copy_object(**at("best"), CopySource=at("old"))
    assert used_bytes() == 0
    finish()
    assert get("best") == b"old"


def a_put_that_overtakes_a_deletion_is_counted():
    forwarded_writes_share_the_quota()
    with held("bucket-write-forwarded", lambda: s3.delete_object(**at("c/put"))) as deletion:
        put("c/put", noise(3, MIB))
    deletion.result()
    assert get("c/put") == noise(3, MIB)
    assert used_bytes() == 2 * MIB, "it is not counted"


def overlapping_puts_count_until_the_switch():
    forwarded_writes_share_the_quota()
    with held("bucket-write-forwarded", lambda: put("c/put", b"small")) as overtaken:
        put("c/put", noise(3, MIB))
    overtaken.result()
    assert used_bytes() == 2 * MIB + 5
    with refused("PreconditionFailed"):
        put("c/put", b"refused", IfNoneMatch="*")
    assert used_bytes() == 2 * MIB + 5
    tessera("quota", "set", "legacy", "10MB")
    finish()
    assert used_bytes() == 3 * MIB and keys() == ["a/old", "b/copy", "c/put"]


def a_write_that_gets_a_503_is_counted():
    for name in keys():
        legacy.delete_object(**at(name))
    forwarded_writes_share_the_quota()
    assert signed("PUT", "/d/doubted", noise(3, 300_000))[0] == 503
    assert used_bytes() == 2 * MIB + 300_000


def a_key_that_may_not_delete_blocks():
    tessera("migrate", "start")
    assert f"key-rights: the key may not delete in {BUCKET}/b/" in failing("migrate", "wait")
    with refused("AccessDenied"):
        s3.delete_object(**at("b/doubted"))
    assert tessera("status")["repositories"]["switched"] == 0
    assert "Uploads" not in legacy.list_multipart_uploads(Bucket=BUCKET)
    tessera("migrate", "waive", ROOT, "key-rights")
    find_three_keys_kept()


def a_policy_for_a_late_inner_folder_blocks():
    for number in range(40):
        legacy.put_object(Body=b"kept", **at(f"z{number:02}/inner/key"))
    tessera("migrate", "start")
    assert f"the key may not delete in {BUCKET}/z39/inner/" in failing("migrate", "wait")


def a_write_with_an_opaque_etag_is_counted():
    assert put("a/opaque", noise(1, MIB))["ETag"].startswith('"kms')
    assert used_bytes() == MIB


def used_bytes():
    return tessera("quota", "show", "legacy")["used_bytes"]


def no_repository_takes_a_prefixs_name():
    headers = {"Authorization": f"Bearer {tessera('token', 'create', 'legacy')['token']}"}
    headers["Content-Type"] = "application/json"

    def ask(route, body):
        return fetch("POST", f"{os.environ['TESSERA_URL']}/api/{route}", json.dumps(body), headers)[0]

    name = name_of("a/").split("/")[-1]
    assert [ask("repos/create", {"name": it}) for it in ("plain._a.s3", name)] == [200, 400]
    assert ask("repos/move", {"fromRepo": "legacy/plain._a.s3", "toRepo": f"legacy/{name}"}) == 400
    assert ask("models/legacy/plain._a.s3/duplicate", {"repository": f"legacy/{name}"}) == 400
    put("a/key")
    assert ask("repos/create", {"name": name}) == 409, "clients go on after this one"


def a_commit_puts_no_key_where_s3_does_not_look():
    headers = {"Authorization": f"Bearer {tessera('token', 'create', 'legacy')['token']}"}
    headers["Content-Type"] = "application/x-ndjson"

    def commit(repository, path):
        file = {"path": path, "encoding": "base64", "content": "bmV3"}
        lines = [{"key": "header", "value": {"summary": "Upload"}}, {"key": "file", "value": file}]
        url = f"{os.environ['TESSERA_URL']}/api/{repository}/commit/main"
        return fetch("POST", url, "".join(json.dumps(it) + "\n" for it in lines), headers)[0]

    put_there("run/model", b"old")
    finish()
    for repository, path in ((ROOT, "run/model"), (name_of("run/"), "top"), (name_of("run/"), "a/b")):
        assert commit(repository, path) == 400, (repository, path)
    for repository, path in ((ROOT, "top"), (name_of("run/"), "run/model")):
        assert commit(repository, path) == 200 and get(path) == b"new"


def put_three_keys():
    for name in ("a/first", "b/doubted", "c/last"):
        put_there(name, b"old")


def a_key_that_is_listed_and_denied_blocks():
    assert signed("PUT", "/b/doubted", b"new")[0] == 503
    tessera("migrate", "start")
    assert "listed, but is not there" in failing("migrate", "wait") + str(tessera("migrate", "status"))


def find_three_keys_kept():
    finish()
    assert [get(it) for it in keys()] == [b"old"] * 3


def encryption_blocks():
    tessera("migrate", "start")
    assert "encryption: " in failing("migrate", "wait") + str(tessera("migrate", "status"))
