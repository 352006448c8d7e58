"""Keys, quotas, the audit log, and the same files through the Hub API."""

import hashlib
import json
import os
import subprocess
from pathlib import Path

from site_under_test import (
    BUCKET,
    MIB,
    at,
    client,
    collect,
    fetch,
    get,
    held,
    keys,
    noise,
    put,
    refused,
    s3,
    tessera,
)


def a_key_has_only_its_users_rights_and_can_lose_them():
    put("key", b"secret")
    s3.create_bucket(Bucket="other")
    bob = client(tessera("key", "create", "bob"))
    bob.create_bucket(Bucket="bobs")
    with refused("BucketAlreadyExists"):
        bob.create_bucket(Bucket=BUCKET)
    for call in (
        lambda: bob.get_object(**at("key")),
        lambda: bob.list_objects_v2(Bucket=BUCKET),
        lambda: bob.copy_object(**at("copy", "bobs"), CopySource=at("key")),
    ):
        with refused("AccessDenied"):
            call()

    key = tessera("key", "create", "ada", "--bucket", BUCKET)
    limited, name = client(key), key["access_key_id"]
    assert [it["Name"] for it in limited.list_buckets()["Buckets"]] == [BUCKET]
    with held("after-check", lambda: limited.put_object(**at("key"), Body=noise(1, MIB))) as write:
        tessera("key", "limit", name, "--read-only")
    for call in (
        write.result,
        lambda: limited.list_objects_v2(Bucket="other"),
        lambda: limited.delete_object(**at("key")),
        lambda: limited.create_multipart_upload(**at("key")),
    ):
        with refused("AccessDenied"):
            call()
    (listed,) = (it for it in tessera("key", "list", "ada") if it["access_key_id"] == name)
    assert listed["read_only"] and listed["buckets"] == [BUCKET]
    url = limited.generate_presigned_url("get_object", at("key"))
    assert fetch("GET", url)[2] == b"secret"
    tessera("key", "revoke", name)
    assert b"InvalidAccessKeyId" in fetch("GET", url)[2]


def a_quota_counts_buckets_and_the_audit_log_their_deletions():
    tessera("quota", "set", "ada", "3MiB")
    put("one", noise(1, 2 * MIB))
    upload = s3.create_multipart_upload(**at("two"))["UploadId"]
    for call in (
        lambda: put("two", noise(2, 2 * MIB)),
        lambda: s3.upload_part(**at("two"), UploadId=upload, PartNumber=1, Body=noise(2, 2 * MIB)),
    ):
        with refused("QuotaExceeded"):
            call()
    s3.delete_object(**at("one"))
    put("two", noise(2, 2 * MIB))
    (entry,) = (it for it in tessera("audit") if it["actor"] == "ada")
    assert entry["action"] == f"DELETE s3://{BUCKET}" and '"one"' in entry["detail"]


def our_own_client_pulls_and_pushes_keys():
    token = {"TESSERA_TOKEN": tessera("token", "create", "ada")["token"]}
    files = {"a b/large.bin": noise(1, 3 * MIB), "small.txt": b"text", "empty": b""}
    for name, body in (files | {"folder/": b"", "a//b": b"no path"}).items():
        put(name, body)
    headers = [
        s3.head_object(**at(key))["ResponseMetadata"]["HTTPHeaders"]
        for key in ("a b/large.bin", "a//b")
    ]
    paths = [it.get("x-tessera-resolve") for it in headers]
    assert paths == [f"/ada/{BUCKET}.s3/resolve/main/a%20b/large.bin", None]
    tessera("pull", f"ada/{BUCKET}.s3", "--to", "pulled", **token)
    pulled = (path for path in Path("pulled").rglob("*") if path.is_file())
    assert {
        str(it.relative_to("pulled")): it.read_bytes() for it in pulled if ".tessera" not in str(it)
    } == files

    pushed = {f"{n}.txt": b"%d" % (n % 7) for n in range(120)} | {"new.bin": noise(2, 3 * MIB)}
    os.mkdir("pushed")
    for name, body in pushed.items():
        Path("pushed", name).write_bytes(body)
    tessera("push", f"ada/{BUCKET}.s3", "pushed", **token)
    assert all(get(name) == body for name, body in pushed.items())
    s3.delete_objects(Bucket=BUCKET, Delete={"Objects": [{"Key": key} for key in keys()]})
    collect()
    assert tessera("status")["logical_bytes"] == 0

    # The second push uploads the file, finds it unchanged, and commits nothing.
    for _ in range(2):
        tessera("push", f"ada/{BUCKET}.s3", "pushed/new.bin", **token)
    s3.delete_object(**at("new.bin"))
    tessera("gc", "run", "--grace", "0s", "--upload-timeout", "0s")
    assert tessera("status")["logical_bytes"] == 0

    url = f"{os.environ['TESSERA_URL']}/api/models/ada/{BUCKET}.s3/settings"
    bearer = {"Authorization": f"Bearer {token['TESSERA_TOKEN']}"}
    assert b"is private" in fetch("PUT", url, '{"private": false}', bearer)[2]


def a_long_commit_that_moves_keys_loses_none():
    def commit(copies, deletions):
        lines = [("header", {"summary": "Move"})]
        lines += [
            ("lfsFile", {"path": path, "algo": "sha256", "oid": hashlib.sha256(body).hexdigest()})
            for path, body in copies
        ]
        lines += [("deletedFile", {"path": path}) for path in deletions]
        text = "".join(json.dumps({"key": key, "value": value}) + "\n" for key, value in lines)
        url = f"{os.environ['TESSERA_URL']}/api/models/ada/{BUCKET}.s3/commit/main"
        headers = {"Authorization": f"Bearer {os.environ['TESSERA_ADMIN_TOKEN']}"}
        return fetch("POST", url, text, headers | {"Content-Type": "application/x-ndjson"})

    bodies = {f"{n:02}": noise(n, 5000) for n in range(60)}
    for name, body in bodies.items():
        put(f"a/{name}", body)
    rotated = [(f"a/{(int(name) + 1) % 60:02}", body) for name, body in bodies.items()]
    assert b"split it" in commit(rotated, [])[2]
    moved = [(f"b/{name}", body) for name, body in bodies.items()]
    assert commit(moved, keys())[0] == 200
    assert [(key, get(key)) for key in keys()] == moved


def a_pull_names_the_keys_that_are_also_folders():
    token = {"TESSERA_TOKEN": tessera("token", "create", "ada")["token"]}
    for name in ("f", "f.txt", "f/g", "f/g/h", "z"):
        put(name, name.encode())
    command = [os.environ["TESSERA"], "pull", f"ada/{BUCKET}.s3", "--to", "pulled"]
    for _ in range(2):
        pull = subprocess.run(command, env=os.environ | token, capture_output=True, check=False)
        assert pull.returncode != 0 and b"`f`, `f/g`." in pull.stderr, pull.stderr
        assert all(Path("pulled", it).read_text() == it for it in ("f.txt", "f/g/h", "z"))
    for name in ("marker", "marker/g", "z/g"):
        put(name, b"" if name == "marker" else b"weights")
    for path in ("z/", "marker"):
        tessera("pull", f"ada/{BUCKET}.s3", path, "--to", "folders", **token)
        assert Path("folders", path, "g").is_file()
    tessera("pull", f"ada/{BUCKET}.s3", "f", "--to", "other", **token)
    assert Path("other/f").read_text() == "f"


def a_bucket_counts_as_use_and_is_neither_pruned_nor_undeleted():
    def refusal(verb, *flags):
        command = [os.environ["TESSERA"], verb, f"ada/{BUCKET}.s3", *flags]
        return subprocess.run(command, capture_output=True, text=True, check=False).stderr

    put("key", noise(1, MIB))
    assert tessera("usage", "ada")["used_bytes"] == MIB
    for flags in ([], ["--standing"]):
        assert "is a bucket's" in refusal("prune", "--keep-last", "1", *flags)
    assert get("key") == noise(1, MIB)
    s3.delete_object(**at("key"))
    assert "is a bucket's" in refusal("undelete", hashlib.sha256(noise(1, MIB)).hexdigest())
    s3.delete_bucket(Bucket=BUCKET)
    assert "cannot be brought back" in refusal("undelete")


def tiny_objects_use_up_the_allowance_for_history():
    tessera("quota", "set", "ada", "1MB")
    note = {"note": "n" * 1900}
    with refused("QuotaExceeded"):
        for number in range(40):
            s3.put_object(**at(str(number)), Body=b"", Metadata=note)
    assert number >= 10
    put("paid", noise(1, 1000))
    for earlier in range(number):
        s3.delete_object(**at(str(earlier)))
    s3.put_object(**at("again"), Body=b"", Metadata=note)
