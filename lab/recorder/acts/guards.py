"""Requests and commands that would lose or leak something are refused, beside the honest ones that they resemble (P130 to P136)."""

import functools
import json
import os
import time
from typing import Any

import programs
from disks import restore
from owner import Owner

SECONDS = 30


def play(stage: Any) -> None:
    stage.open()
    stage.migrate()
    write_without_a_repository(stage)
    stranger = stage.command("token", "create", "stranger", "--new-user")["result"]["token"]
    stories = [
        functools.partial(purge_too_late, stage.owner("purger", "P130")),
        functools.partial(prune_leftovers, stage, stage.owner("pruner", "P131")),
        functools.partial(squash, stage.owner("squasher", "P132"), stage.owner("stranger", "P132", stranger)),
        functools.partial(limit_a_token, stage, stage.owner("lender", "P133")),
        functools.partial(push_and_delete, stage, stage.owner("pusher", "P134")),
    ]
    with stage.meanwhile(*stories, stage.strike_a_node, stage.sweep):
        time.sleep(SECONDS)
    stage.stop_load()
    refuse_a_restore(stage)
    stage.must("P136", "migrate", "resume")
    stage.verify()
    take_inventory(stage)
    stage.read_back_load()


def purge_too_late(owner: Owner) -> None:
    """Between a listing and its purge, a commit gives the listed bytes another path."""
    repo, file = f"ada/{owner.unique()}", owner.weights()
    if (
        owner.make(repo)
        and owner.save(repo, file)
        and owner.attempt(repo, "GET", f"/api/models/{repo}/lfs-files").status == 200
        and owner.save(repo, file)
    ):
        request = {"deletions": {"sha": [file.etag], "rewriteHistory": False}}
        owner.attempt(
            repo, "POST", f"/api/models/{repo}/lfs-files/batch", request, forbidden="a commit has added those bytes since the listing"
        )
        owner.read(owner.saved[-1])


def prune_leftovers(stage: Any, owner: Owner) -> None:
    """One file is in an old commit alone, and the other is too young."""
    repo, old, young = f"ada/{owner.unique()}", owner.weights(), owner.weights()
    if owner.make(repo) and owner.save(repo, old, "w.bin") and owner.commit(repo, "main", {"w.bin": None}):
        was_pruned = not stage.command("prune", repo, "--uncommitted", "0s")["exit"]
        owner.read(owner.saved[-1])
        if owner.upload(repo, young) and not stage.command("prune", repo, "--uncommitted", "1h")["exit"] and was_pruned:
            listed = owner.attempt(repo, "GET", f"/api/models/{repo}/lfs-files")
            if listed.status == 200 and listed.whole:
                stage.measure("P131", "the files that two prunes of leftovers have spared", len(json.loads(listed.body)), least=2)


def squash(owner: Owner, stranger: Owner) -> None:
    repo = f"ada/{owner.unique()}"
    leak = owner.make(repo, private=False) and owner.save(repo, owner.rng.choice([owner.text, owner.weights])(), "secret")
    if not (leak and owner.commit(repo, "main", {"secret": None, "README.md": owner.text()})):
        return
    stranger.attempt(repo, "GET", f"/api/models/{repo}/tree/{leak}")
    if owner.attempt(repo, "POST", f"/api/models/{repo}/super-squash/main", {}).status == 200:
        for url in f"/{repo}/resolve/{leak}/secret", f"/api/models/{repo}/tree/{leak}", f"/api/models/{repo}/commits/{leak}":
            stranger.attempt(repo, "GET", url, forbidden="a squash has dropped that commit")
        stranger.attempt(repo, "GET", f"/api/models/{repo}/tree/main")
        owner.read(owner.saved[-1])


def limit_a_token(stage: Any, owner: Owner) -> None:
    lent, other, renamed = (f"ada/{owner.unique()}" for _ in range(3))
    if not (owner.make(lent) and owner.make(other)):
        return
    lasting, brief = (
        stage.command("token", "create", "ada", "--same-accounts", "--only", f"models/{lent}", *more) for more in ([], ["--expires", "1s"])
    )
    if lasting["exit"] or brief["exit"]:
        return

    def read(made: dict[str, Any], repo: str, forbidden: str | None = None) -> None:
        stage.owner("borrower", "P133", made["result"]["token"]).attempt(repo, "GET", f"/api/models/{repo}/refs", forbidden=forbidden)

    read(lasting, lent)
    read(lasting, other, "the token is for another repository")
    time.sleep(3)
    read(brief, lent, "the token has expired")
    with owner.noting(tolerated=[410, 503]):
        if owner.attempt(lent, "POST", "/api/repos/move", {"fromRepo": lent, "toRepo": renamed}).status == 200:
            read(lasting, renamed, "the token is for its old name")


def push_and_delete(stage: Any, owner: Owner) -> None:
    repo, folder = f"ada/{owner.unique()}", f"{stage.estate.folder}/{owner.unique()}"
    spared = {"old.txt", "run/notes.md", "run/pushed.txt", "runs/old.txt"}
    if not (owner.make(repo) and owner.commit(repo, "main", {path: owner.text() for path in [*spared, "run/old.txt"]})):
        return
    os.makedirs(f"{folder}/out")
    programs.put(f"{folder}/out", "pushed.txt", owner.text().data)
    outcome: dict[str, Any] = {}
    command = [stage.estate.tessera, "push", repo, "out", "run", "--delete", "*.txt"]
    programs.run(outcome, command, folder, {"TESSERA_URL": owner.gateway(), "TESSERA_TOKEN": owner.token})
    listed = owner.attempt(repo, "GET", f"/api/models/{repo}/tree/main?recursive=true")
    if listed.status == 200 and listed.whole:
        paths = {entry["path"] for entry in json.loads(listed.body)}
        stage.measure("P134", "the files that a push has wrongly deleted", len(spared - paths), most=0)
        stage.measure("P134", "the files that it has wrongly left", int(outcome["status"] == 200 and "run/old.txt" in paths), most=0)


def write_without_a_repository(stage: Any) -> None:
    owner = stage.owner("sneak", "P135")
    request = {"repo": stage.plan.shelves()[0]}
    answer = owner.attempt(None, "POST", "/api/bulk-edit", request, forbidden="that route could change a repository unseen")
    stage.measure("P135", "the status of a write that names no repository", answer.status, least=403, most=403)


def take_inventory(stage: Any) -> None:
    file, known = f"{stage.estate.folder}/inventory", f"models/{stage.plan.shelves()[0]}\ntoken ada\n"
    for more, forbidden in ("models/ada/never-seen\n", "a repository is missing"), ("token never-seen\n", "a token is missing"), ("", None):
        with open(file, "w") as inventory:
            inventory.write(known + more)
        outcome = {"forbidden": forbidden} if forbidden else {"expect": 0}
        stage.command("migrate", "verify", "--inventory", file, promise="P135", **outcome)


def refuse_a_restore(stage: Any) -> None:
    """The store must go on taking writes after a restore elsewhere has been refused. One that succeeds pauses the migration."""
    estate, owner, backup = stage.estate, stage.owner("keeper", "P136"), f"{stage.estate.folder}/guards.backup"
    assert owner.make("ada/kept") and owner.save("ada/kept", owner.weights())
    stage.must("P136", "backup", "create", backup, *estate.store)
    stage.command("backup", "restore", backup, *estate.store, promise="P136", forbidden="the store is not empty")
    stage.measure("P136", "the files that were saved after a refused restore", int(bool(owner.save("ada/kept", owner.weights()))), least=1)
    stage.must("P136", "backup", "create", backup, *estate.store)
    if restore(stage, backup, "P136"):
        stage.must("P136", "migrate", "verify", expect=5, mentions=["paused"])
        owner.read_all(last=True)
