"""Keys that a real MinIO's listings leave out, and how a takeover comes by them all the same."""

import itertools
import os
import random
import re
import subprocess
from pathlib import Path

from botocore.exceptions import ClientError
from site_under_test import BUCKET, at, get, keys, put, refused, s3, signed, tessera, threads
from taking_over import (
    ROOT,
    failing,
    finish,
    get_there,
    keys_there,
    legacy,
    name_of,
    put_there,
    stopped_at,
    until_frozen,
)

# MinIO takes the first folder for a part of what follows any key of the second.
TWO_FOLDERS = [f"{folder}/{n:04}" for folder in ("ckpt-old", "ckpt") for n in range(1200)]


def fill(names):
    list(threads.map(lambda name: put_there(name, b"" if name[-1] == "/" else b"old"), names))


def switch():
    tessera("migrate", "start")
    tessera("migrate", "wait")


def fill_two_folders():
    fill(TWO_FOLDERS)


def delete_the_first_page():
    s3.delete_objects(Bucket=BUCKET, Delete={"Objects": [{"Key": it} for it in TWO_FOLDERS[:1000]]})


def find_the_other_pages():
    found = keys()
    assert found == TWO_FOLDERS[1000:], f"{len(found)} of 1400 keys are left"


def listing(client, version, size, prefix, delimiter, start):
    call, name = [("list_objects", "Marker"), ("list_objects_v2", "StartAfter")][version - 1]
    asked = {"Bucket": BUCKET, "Prefix": prefix, "Delimiter": delimiter, name: start}
    listed = []
    for page in client.get_paginator(call).paginate(**asked, PaginationConfig={"PageSize": size}):
        found = [it["Key"] for it in page.get("Contents", [])]
        listed += sorted(found + [it["Prefix"] for it in page.get("CommonPrefixes", [])])
    return listed


def random_listings_are_whole():
    parts = ["a", "a-b", "a.b", "a b", "a0"]
    folders = ["/".join(it) for n in (1, 2) for it in itertools.product(parts[: 7 - 2 * n], repeat=n)]
    names = [f"{folder}/k{n:02}" for folder in folders for n in range(24)]
    names += [f"{folder}a-{n:02}" for folder in ("", "a/") for n in range(40)]
    names = sorted([*names, "a/a0", "a/a00", "a/a/a/a", "a0/", "b/", "b/1", "b0", "é/1"])
    fill(names)
    assert listing(legacy, 2, 1000, "", "", "") == names
    dice = random.Random(1)

    def require(asked):
        *_, prefix, delimiter, start = asked
        rests = (name[len(prefix) :] for name in names if name.startswith(prefix))
        entries = {prefix + ("".join(it.partition(delimiter)[:2]) if delimiter else it) for it in rests}
        listed, wanted = listing(s3, *asked), sorted(it for it in entries if it > start)
        assert listed == wanted, (asked, len(listed), sorted(set(listed) ^ set(wanted))[:5])

    def draw():
        name = dice.choice(names)
        start = dice.choice([name, name, dice.choice(names)])
        start = start[: dice.randint(0, 12)] + dice.choice(["", "", "", "/", "0", "//x", "~"])
        return (
            dice.choice([1, 2]),
            dice.choice([3, 7, 15, 16, 33, 100, 1000]),
            name[: dice.choice([0, 0, 1, 2, 3, 4, 6, 12])],
            dice.choice(["", "", "/", "/", "-", "0", "/a", "b/"]),
            start if dice.random() < 0.7 else "",
        )

    def require_many():
        for _ in range(15):
            list(threads.map(require, [draw() for _ in range(4)]))

    require_many()
    with stopped_at("bucket-frozen"):
        until_frozen(ROOT)
        require_many()
    finish()
    require_many()


def going_back_loses_no_prefix():
    names = [f"lfs/{n:03}/file" for n in range(300)]
    fill(names[:2])
    tessera("migrate", "start", "--no-switch")
    tessera("migrate", "wait")
    fill(names[2:])
    with stopped_at("bucket-frozen"):
        assert keys() == names
    tessera("migrate", "wait")
    assert keys() == names and {get(it) for it in names} == {b"old"}


def unlisted_writes_are_kept():
    put("run", b"marker")
    put_there("upload", b"bytes")
    put("run/put", b"bytes")
    s3.copy_object(**at("run/copied"), CopySource=at("upload"))
    s3.copy_object(**at("run/deleted"), CopySource=at("upload"))
    for name in ("upload", "run/deleted"):
        s3.delete_object(**at(name))
    assert keys_there() == ["run"] and get_there("run/copied") == b"bytes"
    switch()
    assert keys() == ["run", "run/copied", "run/put"] and get("run/copied") == b"bytes"
    finish()


def missed_keys_are_fetched():
    fill(["a/imported"])
    switch()
    # To the store, these are keys that its listings had left out.
    missed = [f"{folder}{it}" for folder in ("", "a/", "b/") for it in ("deleted", "kept", "written")]
    fill([*missed, "c/deleted", "d/kept", "e/given-up"])

    def change_here():
        for folder in ("", "a/", "b/"):
            put(f"{folder}written", b"new")
        for folder in ("", "a/", "b/", "c/"):
            s3.delete_object(**at(f"{folder}deleted"))

    change_here()
    said = failing("migrate", "verify")
    assert said.count("`tessera migrate start` would fetch it") == 5
    # Nothing shows that these came before the changes here.
    assert said.count("was written to the legacy bucket directly") == 7
    change_here()
    tessera("migrate", "waive", name_of("e/"), "direct-write")
    tessera("migrate", "wait")
    with refused("NoSuchKey"):
        get("a/kept")
    finish()
    wanted = {it: b"old" for it in ("a/imported", "kept", "a/kept", "b/kept", "d/kept")}
    wanted |= {it: b"new" for it in ("written", "a/written", "b/written")}
    assert {it: get(it) for it in keys()} == wanted


def a_batch_deletes_missed_keys_for_good():
    switch()
    fill(["a/missed"])
    s3.delete_objects(Bucket=BUCKET, Delete={"Objects": [{"Key": "a/absent"}, {"Key": "a/missed"}]})
    switch()
    assert keys() == []


def open_an_upload_there():
    legacy.create_multipart_upload(**at("a/big"))
    assert "open-upload: " in tessera("migrate", "plan")["obstacles"][0]


def unseen(*inventory):
    """The reasons for which a `verify` that passes releases nothing."""
    report = tessera("migrate", "verify", *inventory)
    assert report["legacy_can_be_turned_off"] == (not report["unseen"]), report
    assert (tessera("migrate", "status")["phase"] == "verified") == (not report["unseen"])
    return [it.split(": ")[1] for it in report["unseen"]]


def find_the_forgotten_upload_keeping_minio_on():
    shown = lambda it: "Uploads" in legacy.list_multipart_uploads(Bucket=BUCKET, Prefix=it)  # noqa: E731
    assert [it for it in ("", "a", "a/", "a/b", "a/big") if shown(it)] == ["a/big"]
    tessera("migrate", "waive", "*", "hidden-open-uploads", "--withdraw")
    assert "hidden-open-uploads: " in tessera("migrate", "plan")["unseen"][0]
    switch()
    assert unseen() == ["hidden-open-uploads"]
    (upload,) = legacy.list_multipart_uploads(Bucket=BUCKET, Prefix="a/big")["Uploads"]
    upload = at("a/big") | {"UploadId": upload["UploadId"]}
    part = {"PartNumber": 1, "ETag": legacy.upload_part(**upload, PartNumber=1, Body=b"x")["ETag"]}
    legacy.complete_multipart_upload(**upload, MultipartUpload={"Parts": [part]})
    tessera("migrate", "waive", ROOT, "hidden-open-uploads")
    finish()
    assert get("a/big") == b"x"


def hidden_keys_are_kept():
    names = [f"run/{n % 2}/{n:03}" for n in range(120)] + ["run/model.bin"]
    fill(names)
    put("run", b"marker")
    assert keys_there() == ["run"]
    finish()
    assert keys() == sorted(["run", *names]) and {get(it) for it in names} == {b"old"}


def a_leading_slash_hides_no_key():
    fill(["run/model.bin"])
    put("/run", b"marker")
    finish()
    assert get("run/model.bin") == b"old"


def meet_hidden_keys():
    fill(["a/hidden by\na put", "b/in/read"])
    fill(["b", "c"])
    put("a", b"old")
    assert get("b/in/read") == b"old"
    put("c/in/written", b"old")
    assert keys_there() == ["a", "b", "c"]


def find_the_hidden_keys_kept():
    finish()
    assert keys() == ["a", "a/hidden by\na put", "b", "b/in/read", "c", "c/in/written"]
    assert {get(it) for it in keys()} == {b"old"}


def name_hidden_keys_after_the_switch():
    fill(["a/b/c/read", "d/deleted", "e/read"])
    fill(["a/b", "d", "e"])
    finish()
    for name in ("d/deleted", "e"):
        s3.delete_object(**at(name))
    find_the_named_keys_kept()


def find_the_named_keys_kept():
    assert get("a/b/c/read") == get("e/read") == b"old"
    for name in ("d/deleted", "e/absent", "e//absent"):
        with refused("NoSuchKey"):
            get(name)
    assert keys() == ["a/b", "a/b/c/read", "d", "e/read"]


def delete_absent_keys():
    put("written/key")
    s3.delete_object(**at("alone/key"))
    s3.delete_objects(Bucket=BUCKET, Delete={"Objects": [{"Key": "among/others"}]})
    tessera("migrate", "status", name_of("written/"))
    for prefix in ("alone/", "among/"):
        failing("migrate", "status", name_of(prefix))


def keys_that_were_hidden_directly_are_kept():
    hidden = ["run/folder/", "run/in/#1 model", "run/model.bin"]
    fill(hidden)
    fill(["run"])
    tessera("migrate", "waive", "*", "hidden-keys", "--withdraw")
    switch()
    assert unseen() == ["hidden-keys"] and keys() == ["run"]
    inventory, listed = Path("keys.txt"), ("--inventory", "keys.txt")
    for text, words in (("run/model.bin", "not BUCKET/KEY"), (f"{BUCKET}/\n{BUCKET}/run/model", "has no key")):
        inventory.write_text(text)
        assert words in failing("migrate", "verify", *listed)
    assert unseen() == ["hidden-keys"]
    guide = Path(__file__).parents[4] / "docs/migrate/bucket.md"
    (search,) = re.findall(r"^\(find gitea .*\)", guide.read_text(), re.MULTILINE)
    inventory.write_bytes(subprocess.check_output(search.replace("gitea", BUCKET), shell=True, cwd=os.readlink("drive")))
    for flags in (listed, ()):
        assert failing("migrate", "verify", *flags).count("would fetch it") == 3
    switch()
    assert unseen() == [] and keys() == ["run", *hidden] and get("run/model.bin") == b"old"


def fetch_only_the_keys_that_are_picked():
    fill(["a/deleted", "a/picked", "b/hidden"])
    fill(["b"])
    switch()
    with refused("NoSuchKey"):
        get("b/hidden")
    assert keys() == ["b"] and failing("migrate", "verify").count("may have answered its deletion") == 2
    s3.delete_object(**at("a/deleted"))
    Path("keys.txt").write_text(f"{BUCKET}/a/picked")
    assert "would fetch it" in failing("migrate", "verify", "--inventory", "keys.txt")
    finish()
    assert keys() == ["a/picked", "b"]


def list_a_hidden_folder_above_doubtful_keys():
    fill(["run/in/deeper/deleted"])
    fill(["run"])
    put("run", b"ours")
    assert under("run/in/") == []


def refused_writes_block_nothing():
    for name in ("logs//x", "logs/.. /x", "logs/../x", "x" * 300):
        try:
            put(name, b"x")
        except ClientError as error:
            assert error.response["ResponseMetadata"]["HTTPStatusCode"] == 400, (name, error.response)
        else:
            raise AssertionError(f"{name} was taken")
    finish()
    assert keys() == []


def conditions_find_hidden_keys():
    names = ("put", "copied", "completed", "replaced", "deleted")
    (etag,) = {put_there(f"run/{it}/key", b"old")["ETag"] for it in names}
    put_there("run", b"new")
    switch()
    upload = at("run/completed/key")
    upload["UploadId"] = s3.create_multipart_upload(**upload)["UploadId"]
    part = {"PartNumber": 1, "ETag": s3.upload_part(**upload, PartNumber=1, Body=b"new")["ETag"]}
    with refused("PreconditionFailed"):
        s3.complete_multipart_upload(**upload, MultipartUpload={"Parts": [part]}, IfNoneMatch="*")
    with refused("PreconditionFailed"):
        put("run/put/key", b"new", IfNoneMatch="*")
    copy = {"x-amz-copy-source": f"{BUCKET}/run", "If-None-Match": "*"}
    assert signed("PUT", "/run/copied/key", headers=copy)[0] == 412
    put("run/replaced/key", b"new", IfMatch=etag)
    s3.delete_object(**at("run/deleted/key"), IfMatch=etag)
    put("run/absent/key", b"new", IfNoneMatch="*")
    assert [get(f"run/{it}/key") for it in names[:4]] == [b"old", b"old", b"old", b"new"]
    assert "run/deleted/key" not in keys()
    finish()


def hide_a_key_and_switch():
    fill(["run/model"])
    fill(["run"])
    finish()


def delete_the_hidden_key():
    s3.delete_object(**at("run/model"))


def find_the_hidden_key_deleted():
    assert get_there("run/model") == b"old"
    with refused("NoSuchKey"):
        get("run/model")


def verify_names_the_tags_of_a_hidden_key():
    put_there("run/model", b"old", Tagging="a=b")
    fill(["run"])
    switch()
    assert get("run/model") == b"old"
    assert '"run/model" has tags' in failing("migrate", "verify")
    tessera("migrate", "waive", ROOT, "tags")
    finish()


def a_waiver_of_direct_writes_gives_up_no_named_key():
    fill(["run/model.bin"])
    fill(["run"])
    switch()
    fill(["probe"])
    tessera("migrate", "waive", ROOT, "direct-write")
    Path("keys.txt").write_text(f"{BUCKET}/\n{BUCKET}/run/model.bin")
    assert "would fetch it" in failing("migrate", "verify", "--inventory", "keys.txt")
    finish()
    assert keys() == ["run", "run/model.bin"]


def keys_under_a_delete_marker_are_kept():
    legacy.put_bucket_versioning(Bucket=BUCKET, VersioningConfiguration={"Status": "Enabled"})
    fill(["run"])
    legacy.delete_object(**at("run"))
    fill(["run/before", "run/after", "run/inner/listed"])
    assert keys_there() == [] and get("run/before") == b"old"
    tessera("migrate", "waive", ROOT, "versioning")
    switch()
    assert keys() == ["run/before"]
    assert get("run/after") == b"old" and under("run/inner/") == ["run/inner/listed"]
    finish()
    assert keys() == ["run/after", "run/before", "run/inner/listed"]


def switch_with_a_delete_marker():
    legacy.put_bucket_versioning(Bucket=BUCKET, VersioningConfiguration={"Status": "Enabled"})
    fill(["runs/1/model.bin", "runs/gone"])
    legacy.delete_object(**at("runs/gone"))
    fill(["runs/gone/hidden"])
    tessera("migrate", "waive", "*", "versioning")
    switch()
    assert get("runs/gone/hidden") == b"old"


def read_the_folders_without_a_marker():
    put("new/1/model.bin", b"new")
    for folder in ("runs/1/", "new/1/"):
        assert under(folder) == [f"{folder}model.bin"]
        with refused("NoSuchKey"):
            get(f"{folder}absent")


def under(prefix, **options):
    page = s3.list_objects_v2(Bucket=BUCKET, Prefix=prefix, **options)
    return [it["Key"] for it in page.get("Contents", [])] + [it["Prefix"] for it in page.get("CommonPrefixes", [])]


def inner_folders_of_a_key_are_listed():
    fill([f"run/{it}/in/{name}" for it in ("before", "during", "after") for name in "ab"])
    fill(["run"])
    assert under("run/before/", Delimiter="/") == ["run/before/in/"]
    with stopped_at("bucket-before-switch"):
        assert under("run/during/") == ["run/during/in/a", "run/during/in/b"]
    tessera("migrate", "wait")
    assert "run/before/in/b" in keys() and under("run/during/", Delimiter="/") == ["run/during/in/"]
    s3.delete_object(**at("run/after/in/a"))
    assert under("run/after/") == ["run/after/in/b"]
    finish()
    assert len(keys()) == 6


def a_page_of_a_hidden_folder_is_listed():
    names = [f"run/step/{n:02}" for n in range(40)]
    fill(names)
    fill(["run"])
    assert under("run/step/", MaxKeys=3) == names[:3]
