"""Bad requests, most of them with a good part, and pushes of a folder that is being written. Each must be refused, and change no answer (P24, P50)."""
import base64
import json
import os
import time

REPO = "ada/strict"
API = f"/api/models/{REPO}"
COMMITS = ("refs", "tree/main?recursive=true")


def play(stage):
    stage.open()
    stage.migrate()
    stage.strike_a_node()
    time.sleep(4)
    owner = stage.owner("careless", "P24")
    assert owner.make(REPO) and owner.save(REPO, kept := owner.weights(), "w.bin") and owner.save(REPO, owner.text(), "folder/a.txt")
    def look(moment, routes=(*COMMITS, "lfs-files")):
        with owner.noting(kept_by="P24"):
            for route in routes:
                owner.compare(moment, REPO, f"{API}/{route}")
    look("at first")
    for reason, request in bad_requests(kept).items():
        owner.attempt(REPO, *request, forbidden=reason)
        look(f"after a request in which {reason}")
    push_while_writing(stage, owner, look)
    owner.read_all()
    owner.read_all(last=True)
    stage.close()


def inline(path, content=base64.b64encode(b"good").decode()):
    return "file", {"path": path, "encoding": "base64", "content": content}


def large(oid, size):
    return "lfsFile", {"path": "new.bin", "algo": "sha256", "oid": oid, "size": size}


def commit(*lines, end="", **header):
    lines = [("header", {"summary": "bad", **header}), inline("good.txt"), ("deletedFile", {"path": "w.bin"}), *lines]
    body = "".join(json.dumps({"key": key, "value": value}) + "\n" for key, value in lines) + end
    return "POST", f"{API}/commit/main", body.encode(), {"Content-Type": "application/x-ndjson"}


def bad_requests(kept):
    paths = ["", "../up.txt", "a/../b.txt", "a//b.txt", ".git/config", "nul\0.txt", "folder/a.txt/under.txt", "x" * 100_000]
    return {**{f"a path is {path[:30]!r}": commit(inline(path)) for path in paths},
            "a file was never uploaded": commit(large("1" * 64, 5)),
            "a size is wrong": commit(large(kept.etag, len(kept.data) + 1)),
            "a size is negative": commit(large(kept.etag, -1)),
            "a hash is short": commit(large(kept.etag[:40], len(kept.data))),
            "the content is not base64": commit(inline("b.txt", "*")),
            "the last line is cut short": commit(end='{"key": "file", "value": {"pa'),
            "a line is of no known kind": commit(("renamedFile", {"path": "folder/a.txt"})),
            "a missing file is deleted": commit(("deletedFile", {"path": "missing.txt"})),
            "the parent is another": commit(parentCommit="2" * 40),
            "the parent is no id": commit(parentCommit="zz"),
            "a branch starts nowhere": ("POST", f"{API}/branch/new", {"startingPoint": "3" * 40}),
            "a branch's name has two dots": ("POST", f"{API}/branch/a..b", {}),
            "a branch exists": ("POST", f"{API}/branch/main", {}),
            "the default branch is deleted": ("DELETE", f"{API}/branch/main"),
            "a tag has no commit": ("POST", f"{API}/tag/nowhere", {"tag": "v1"}),
            "a tag has no name": ("POST", f"{API}/tag/main", {"tag": ""}),
            "one of two hashes to purge is no hash": ("POST", f"{API}/lfs-files/batch", {"deletions": {"sha": [kept.etag, "zz"], "rewriteHistory": False}}),
            "a repository's name has two dots": ("POST", "/api/repos/create", {"name": "..", "organization": "ada"}),
            "a repository is deleted as another kind": ("DELETE", "/api/repos/delete", {"name": "strict", "organization": "ada", "type": "dataset"}),
            "a duplicate takes its source's name": ("POST", f"{API}/duplicate", {"repository": REPO})}


def push_while_writing(stage, owner, look):
    def fetch(url):
        with owner.op("attempt", repo=REPO, url=url, forbidden=None) as entry:
            return owner.ask(entry, "GET", url, follow=bool).body
    commits = len(json.loads(fetch(f"{API}/commits/main")))
    os.mkdir(folder := f"{stage.estate.folder}/checkpoint")
    words = ["push", REPO, folder, "--url", stage.estate.gateways[0]]
    token = {"TESSERA_TOKEN": "ada"}
    with open(f"{folder}/half.bin", "wb") as file:
        for _ in range(2):
            file.write(stage.rng.randbytes(12_000_000))
            file.flush()
            stage.must("P50", *words, env=token, expect=5)
            look("after a push of a file that is open for writing", COMMITS)  # its upload stands
    for _ in range(2):
        stage.must("P50", *words, env=token)
        stage.measure("P50", "the number of commits that the pushes made", len(json.loads(fetch(f"{API}/commits/main"))) - commits, least=1, most=1)
    with open(f"{folder}/half.bin", "rb") as file:
        stage.measure("P50", "the number of pushed files that read back whole", int(fetch(f"/{REPO}/resolve/main/half.bin") == file.read()), least=1)
