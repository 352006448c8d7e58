"""Commits of the Hub API to a bucket, beside S3's writes."""

import base64
import functools
import json
import os
import random
import time
from hashlib import sha256
from pathlib import Path

from site_under_test import BUCKET, at, collect, fetch, get, held, keys, noise, put, s3, tessera

BEARER = {"Authorization": f"Bearer {tessera('token', 'create', 'ada')['token']}"}
LIBRARY = {"User-Agent": "hf_hub/1.9.0"}


def hub(method, path, body=None, headers=None):
    url = f"{os.environ['TESSERA_URL']}/api/models/ada/{BUCKET}.s3{path}"
    return fetch(method, url, body, BEARER | {"Content-Type": "application/json"} | (headers or {}))


def head():
    return json.loads(hub("GET", "")[2])["sha"]


def inline(path, body):
    return "file", {"path": path, "encoding": "base64", "content": base64.b64encode(body).decode()}


def copied(path, body):
    return "lfsFile", {"path": path, "algo": "sha256", "oid": sha256(body).hexdigest()}


def uploaded(path, body):
    return "lfsFile", copied(path, body)[1] | {"size": len(body)}


def commit(*lines, query="", headers=None, **header):
    lines = [("header", {"summary": "Upload"} | header), *lines]
    text = "".join(json.dumps({"key": key, "value": value}) + "\n" for key, value in lines)
    headers = (headers or {}) | {"Content-Type": "application/x-ndjson"}
    return hub("POST", f"/commit/main{query}", text, headers)[0]


def rebase(base, *lines):
    return commit(*lines, parentCommit=base, rebase=True)


def upload(body):
    url = f"{os.environ['TESSERA_URL']}/ada/{BUCKET}.s3.git/info/lfs/objects/batch"
    objects = [{"oid": sha256(body).hexdigest(), "size": len(body)}]
    request = json.dumps({"operation": "upload", "objects": objects})
    headers = BEARER | {"Content-Type": "application/vnd.git-lfs+json"}
    (offer,) = json.loads(fetch("POST", url, request, headers)[2])["objects"]
    assert fetch("PUT", offer["actions"]["upload"]["href"], body)[0] == 200


def a_rebased_commit_follows_no_change_of_its_paths():
    def there_and_back():
        put("key", b"other")
        put("key", b"old")

    def delete():
        s3.delete_object(**at("key"))
        collect()

    for change in (lambda: put("key", b"new"), there_and_back, delete):
        for line in (inline("key", b"mine"), ("keptFile", {"path": "key"})):
            for count in (1, 60):
                put("key", b"old")
                base = head()
                change()
                assert rebase(base, *(inline(f"a/{n}", b"x") for n in range(count)), line) == 412
                assert set(keys()) <= {"key"}


def a_rebased_commit_is_overtaken_by_no_write():
    def make_and_delete():
        put("absent", b"made")
        head()
        s3.delete_object(**at("absent"))

    for change in (lambda: put("kept", b"new"), lambda: put("key", b"new"), make_and_delete):
        put("kept", b"old")
        put("key", b"old")
        lines = (head(), inline("key", b"mine"), inline("absent", b""), ("keptFile", {"path": "kept"}))
        with held("keys-before-commit", lambda lines=lines: rebase(*lines)) as committing:
            change()
        assert committing.result() == 412 and get("key") != b"mine"


def a_rebased_commit_follows_changes_of_other_keys_and_lands_once():
    for turn, count in enumerate((1, 48, 48, 120)):
        put("gone", b"old")
        lines = (head(), *(inline(f"a/{n}", noise(f"{turn} {n}", 5000)) for n in range(count)))
        put("other", b"%d" % turn)
        s3.delete_object(**at("gone"))
        assert rebase(*lines) == 200 and len(keys()) == count + 1
    lines = (head(), inline("new", b"mine"))
    assert rebase(*lines) == 200
    s3.delete_object(**at("new"))
    assert rebase(*lines) == 412 and "new" not in keys()
    put("old", b"old")
    lines = (head(), ("deletedFile", {"path": "old"}))
    put("other", b"last")
    assert rebase(*lines) == 200 and "old" not in keys()
    put("old", b"old")
    assert rebase(*lines) == 412 and "old" in keys()
    assert rebase("0" * 40, inline("new", b"mine")) == 412


def a_commit_keeps_all_that_s3_knows_of_an_unchanged_key():
    def described():
        heads = [s3.head_object(**at(key), ChecksumMode="ENABLED") for key in ("large", "small")]
        return [it | {"ResponseMetadata": None} for it in heads]

    large = noise(1, 300_000)
    put("large", large, Metadata={"run": "17"})
    put("small", b"{}", ContentType="application/json", ContentEncoding="gzip")
    before, base = described(), head()
    lines = (uploaded("large", large), inline("small", b"{}"))
    upload(large)
    assert commit(*lines, query="?unless_unchanged=1") == 200
    assert described() == before and head() == base
    assert commit(*lines, inline("new", b"new")) == 200 and described() == before
    assert commit(inline("small", b"[]")) == 200 and "ContentEncoding" not in described()[1]


def a_commit_ends_no_upload_but_its_own():
    def copy(body):
        put("first", body)
        assert commit(copied("second", body)) == 200

    def send_twice(body):
        upload(body)
        assert [commit(uploaded("first", body)) for _ in range(2)] == [200, 200]

    def name_in_two_steps(body):
        upload(body)
        assert commit(*(uploaded(str(n), body) for n in range(60))) == 200

    for seed, rival in enumerate((copy, send_twice, name_in_two_steps)):
        body = noise(seed, 300_000)
        upload(body)
        rival(body)
        s3.delete_objects(Bucket=BUCKET, Delete={"Objects": [{"Key": key} for key in keys()]})
        assert commit(uploaded("mine", body)) == 200 and get("mine") == body, rival
        s3.delete_object(**at("mine"))
        assert commit(uploaded("mine", body)) == 400, "the file goes with its last key"


def a_retried_commit_undoes_no_later_write():
    for count in (2, 60):
        lines = [inline(str(n), b"mine %d" % count) for n in range(count)]
        put("0", b"older")
        assert commit(*lines, headers=LIBRARY) == 200
        made = head()
        assert commit(*lines, headers=LIBRARY) == 200 and head() == made
        put("0", b"later")
        s3.delete_object(**at("1"))
        collect()
        assert commit(*lines, headers=LIBRARY) == 412
        assert commit(lines[0], headers=LIBRARY, summary="Upload (part 1)") == 412
        assert get("0") == b"later" and "1" not in keys()
        assert commit(lines[1], headers=LIBRARY, summary="Put it back") == 200
        assert commit(*lines, headers=LIBRARY, summary=f"Again {count}") == 200 and get("0") == b"mine %d" % count


def the_retry_of_a_commit_that_broke_off_undoes_no_later_write():
    large = noise(1, 300_000)
    for folder, is_overwritten in (("quiet", False), ("busy", True)):
        lines = [inline(f"{folder}/{n:02}", b"mine") for n in range(48)]
        lines.append(uploaded(f"{folder}/large", large))
        put("source", large)
        send = functools.partial(commit, *lines, headers=LIBRARY)
        with held("keys-before-commit", send) as first_try:
            s3.delete_object(**at("source"))
        assert first_try.result() != 200 and len(keys()) == 48
        upload(large)
        if is_overwritten:
            put(f"{folder}/00", b"later")
            assert send() == 412 and get(f"{folder}/00") == b"later"
        else:
            assert send() == 200 and get(f"{folder}/large") == large
            assert commit(("deletedFolder", {"path": folder})) == 200


def a_first_try_that_lands_late_undoes_no_later_write():
    def race(folder, count, meanwhile):
        lines = [inline(f"{folder}/{n:02}", b"mine %d" % n) for n in range(count)]
        with held("keys-before-commit", lambda: commit(*lines, headers=LIBRARY)) as first_try:
            assert commit(lines[-1], headers=LIBRARY, summary="Upload (part 1)") == 200
            meanwhile(lines[-1][1]["path"])
        return first_try.result()

    assert race("put", 2, lambda key: put(key, b"later")) == 412 and get("put/01") == b"later"
    assert race("gone", 2, lambda key: s3.delete_object(**at(key))) == 412 and keys() == ["put/01"]
    assert race("long", 60, lambda key: put(key, b"later")) == 503 and get("long/59") == b"later"
    assert race("quiet", 2, lambda _: put("quiet/00", b"older")) == 200 and get("quiet/00") == b"mine 0"


def a_commit_that_has_uploaded_nothing_ends_no_upload():
    body = noise(1, 300_000)
    upload(body)
    assert commit(uploaded("theirs", body)) == 200
    s3.delete_object(**at("theirs"))
    assert commit(uploaded("mine", body)) == 200, "known issue"


def a_deleted_folder_leaves_the_keys_that_are_no_files_of_it():
    for key in ("d/a", "d//x", "d/empty/"):
        put(key, b"")
    assert commit(("deletedFolder", {"path": "d/"})) == 200
    assert keys() == ["d//x", "d/empty/"]


def every_key_that_a_commit_deletes_is_in_the_audit_log():
    doomed = [f"folder/{n:02}" for n in range(60)] + ["single"]
    for key in doomed:
        put(key, b"old")
    assert commit(inline("new", b"new")) == 200
    assert commit(("deletedFile", {"path": "new"}), parentCommit="0" * 40) == 412
    assert commit(("deletedFolder", {"path": "folder"}), ("deletedFile", {"path": "single"})) == 200
    entries = [it for it in tessera("audit") if it["actor"] == "ada"]
    assert sorted(key for it in entries for key in json.loads(it["detail"])["keys"]) == doomed
    assert {it["status"] for it in entries} == {200}


def a_description_that_is_overtaken_names_no_id_with_other_content():
    def describe():
        info = json.loads(hub("GET", "?blobs=true")[2])
        return info["sha"], info["siblings"][0]["lfs"]["sha256"]

    put("key", b"old")
    before = describe()
    with held("keys-before-listing", describe) as describing:
        put("key", b"new")
    commit_id, content = describing.result()
    assert content == before[1] == listed(commit_id)["key"] == listed(before[0])["key"]
    assert describe()[1] == sha256(b"new").hexdigest()
    assert describe() == describe()


def a_download_outlasts_its_key_until_a_purge_or_the_end_of_the_grace():
    url, bodies = os.environ["TESSERA_URL"], [noise(seed, 1 << 20) for seed in range(3)]
    granted = json.loads(hub("GET", "/xet-read-token/main")[2])
    with_pass = {"Authorization": f"Bearer {granted['accessToken']}"}
    begun = []
    for body in bodies:
        put("key", body)
        begun.append(fetch("HEAD", f"{url}/ada/{BUCKET}.s3/resolve/main/key", None, BEARER)[1])

    def served():
        # A gateway trusts what it has read of a file for a second.
        time.sleep(1.1)
        found = []
        for number, (body, it) in enumerate(zip(bodies, begun, strict=True)):
            status, _, rest = fetch("GET", it["Location"], None, {"Range": "bytes=9-1048575"})
            plan = f"{granted['casUrl']}/v1/reconstructions/{it['X-Xet-Hash']}"
            statuses = status, fetch("GET", plan, None, with_pass)[0]
            assert statuses == (404, 404) or (statuses, rest) == ((206, 200), body[9:]), statuses
            found += [number] * (status == 206)
        return found

    s3.delete_object(**at("key"))
    tessera("gc", "run")
    assert served() == [0, 1, 2]
    purge = {"deletions": {"sha": [sha256(bodies[0]).hexdigest()]}}
    assert hub("POST", "/lfs-files/batch", json.dumps(purge))[0] == 200
    assert served() == [1, 2]
    put("again", bodies[2])
    collect()
    assert served() == [2]


def run(verb, *arguments):
    token = BEARER["Authorization"].split()[1]
    return lambda: tessera(verb, f"ada/{BUCKET}.s3", *arguments, TESSERA_TOKEN=token)


def our_own_client_goes_on_when_its_key_is_overwritten():
    put("key", b"first")
    Path("key").write_bytes(b"pushed")
    with held("before-paths-info", run("push", "key")) as push:
        put("key", b"third")
    push.result()
    assert get("key") == b"pushed"


def commit_ten_inline_files():
    bodies = {f"{n}.txt": noise(n, 4096).hex().encode() for n in range(10)}
    assert commit(*(inline(*it) for it in bodies.items())) == 200
    assert {key: get(key) for key in keys()} == bodies


def write_a_version():
    """Notes the id of the commit in a file that is named for its bytes."""
    name = f"version-{len(list(Path().glob('version-*')))}"
    put("key", name.encode())
    Path(name).write_text(head())


def find_the_first_version_alone():
    def read(name):
        url = f"{os.environ['TESSERA_URL']}/ada/{BUCKET}.s3/resolve/{Path(name).read_text()}/key"
        return fetch("HEAD", url, None, BEARER)[0] < 400

    # More ids than the last store gave out.
    for number in range(2 * len(list(Path().glob("version-*")))):
        put("other", b"%d" % number)
        head()
        assert [it.name for it in Path().glob("version-*") if read(it)] == ["version-0"]
    assert rebase(Path("version-1").read_text(), inline("key", b"mine")) == 412


def no_listing_lacks_both_a_deleted_key_and_its_successor():
    def rotate(step):
        old = "deletedFile", {"path": f"step-{step - 1}/model"}
        assert commit(inline(f"step-{step}/model", b"weights"), old) == 200

    for key in ("other/config", "step-0/model"):
        put(key, b"first")
    first = head()
    with held("keys-before-listing", lambda: hub("GET", "")) as described:
        rotate(1)
    names = [it["rfilename"] for it in json.loads(described.result()[2])["siblings"]]
    assert names == ["other/config", "step-0/model"] == list(listed(first))
    with held("keys-before-listing", run("pull", "--to", "pulled")) as pull:
        rotate(2)
    assert pull.result()["files"] == 2
    assert pulled("pulled") == {"other/config": b"first", "step-1/model": b"weights"}


def listed(revision, limit=1000, between_pages=lambda: None):
    """Each file's hash, by its path."""
    files, query = {}, f"recursive=true&limit={limit}"
    while query:
        status, headers, body = hub("GET", f"/tree/{revision}?{query}")
        assert status == 200, body
        files |= {it["path"]: it["lfs"]["oid"] for it in json.loads(body) if it["type"] == "file"}
        query = headers.get("Link", "").partition("?")[2].partition(">")[0]
        between_pages()
    return files


def pulled(folder):
    files = (it for it in Path(folder).rglob("*") if it.is_file())
    return {str(it.relative_to(folder)): it.read_bytes() for it in files}


def a_recent_id_shows_every_key_as_it_was():
    dice, now, past = random.Random(1), {}, {}
    names = ["a", "a!", "aa", "b/1", "b/2", "b/c/3", "b0", "c", "d"]
    bodies = [b"one", b"two", b"three", noise(1, 5000), noise(2, 1 << 20)]

    def change():
        for key in dice.choices(names, k=5):
            if dice.random() < 0.4:
                s3.delete_object(**at(key))
                now.pop(key, None)
            else:
                now[key] = dice.choice(bodies)
                put(key, now[key])

    def hashes(state):
        return {key: sha256(body).hexdigest() for key, body in state.items()}

    for _ in range(8):
        change()
        state = past[head()] = dict(now)
        assert listed("main", 2, change) == hashes(state)
    tessera("gc", "run")
    for commit_id, state in past.items():
        assert listed(commit_id) == listed(commit_id, 1) == hashes(state)
        run("pull", "--revision", commit_id, "--to", commit_id)()
        assert pulled(commit_id) == state
    tessera("check")


def an_older_id_shows_nothing_that_was_purged_or_collected():
    def read(key):
        url = f"{os.environ['TESSERA_URL']}/ada/{BUCKET}.s3/resolve/{first}/{key}"
        return fetch("HEAD", url, None, BEARER)[0]

    for key in ("kept/a", "old", "secret"):
        put(key, key.encode())
    first = head()
    put("old", b"new")
    s3.delete_object(**at("secret"))
    purge = {"deletions": {"sha": [sha256(b"secret").hexdigest()]}}
    assert hub("POST", "/lfs-files/batch", json.dumps(purge))[0] == 200
    assert list(listed(first)) == ["kept/a", "old"] and read("secret") == 404
    collect()
    put("later")
    assert read("old") == 404 == hub("GET", f"/tree/{first}")[0]
    assert read("kept/a") < 400 and hub("GET", f"/tree/{first}/kept")[0] == 200


def overwrite_a_key_whose_url_is_out():
    put("key", noise(1, 1 << 20))
    url = f"{os.environ['TESSERA_URL']}/ada/{BUCKET}.s3/resolve/main/key"
    Path("url").write_text(fetch("HEAD", url, None, BEARER)[1]["Location"])
    put("key", b"new")


def find_that_url_ended():
    assert fetch("GET", Path("url").read_text())[0] == 404 and get("key") == b"new"
    tessera("check")
