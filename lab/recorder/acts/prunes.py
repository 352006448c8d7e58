"""Trainers push, revert, tag, branch and squash, while their repositories are pruned, swept and struck (P65)."""

import functools
import json
import time
from typing import Any

from owner import Owner, Saved
from wire import File

KEPT, SECONDS = 2, 40
RULE = {"keep_last": KEPT}
LINES = {"Content-Type": "application/x-ndjson"}
Commit = tuple[str, dict[str, File]]


class Training:
    """One repository, and all that its owner was told. She leaves it alone after a write that got no answer."""

    def __init__(self, owner: Owner):
        self.owner, self.repo, self.is_known = owner, f"ada/{owner.unique()}", False
        self.refs: dict[str, list[Commit]] = {"main": []}
        self.files = [owner.file(self.repo, version, owner.rng.choice([200_000, 300_000])) for version in range(8)]
        self.unnamed = owner.weights()
        if owner.make(self.repo) and owner.upload(self.repo, self.unnamed):
            self.is_known = owner.rng.random() < 0.5 or self.write("PUT", "prune-rule", RULE)

    def write(self, method: str, route: str, body: Any = None) -> bool:
        self.is_known = self.owner.attempt(self.repo, method, f"/api/models/{self.repo}/{route}", body).status == 200
        return self.is_known

    def step(self) -> None:
        rng = self.owner.rng
        branch, other = rng.choice([ref for ref in self.refs if ref[0] != "v"]), rng.choice(["side", "v1", "v2"])
        way = rng.choice(["push"] * 6 + ["ref", "ref", "squash"]) if self.refs["main"] else "push"
        if way == "push":
            self.push(branch, rng.choice(["a.bin", "b.bin"]), rng.choice(self.files))
        elif way == "squash":
            squashed = self.write("POST", f"super-squash/{branch}", {}) and self.owner.refs(self.repo).get(branch)
            self.is_known, self.refs[branch] = bool(squashed), [(squashed, self.refs[branch][-1][1])] if squashed else []
        elif self.refs.pop(other, None):
            self.write("DELETE", f"{'tag' if other[0] == 'v' else 'branch'}/{other}")
        else:
            head = self.refs[branch][-1]
            route, body = (f"tag/{branch}", {"tag": other}) if other[0] == "v" else (f"branch/{other}", {"startingPoint": head[0]})
            if self.write("POST", route, body):
                self.refs[other] = [head]
        self.read(rng.sample(held := self.held(), min(2, len(held))))

    def push(self, branch: str, path: str, file: File) -> None:
        """The file is mostly one that only old commits have, so a prune wants it just before it is verified or committed."""
        if not self.owner.upload(self.repo, file):
            return
        lines = [("header", {"summary": path}), ("lfsFile", {"path": path, "algo": "sha256", "oid": file.etag, "size": len(file.data)})]
        body = "\n".join(json.dumps({"key": key, "value": value}) for key, value in lines).encode()
        with self.owner.op("commit", repo=self.repo, changes={path: file.etag}) as entry:
            reply = self.owner.json(entry, "POST", f"/api/models/{self.repo}/commit/{branch}", body, LINES)
            if reply:
                entry["commit"], history = reply["commitOid"], self.refs[branch]
                if not history or history[-1][0] != entry["commit"]:
                    history.append((entry["commit"], {**(history[-1][1] if history else {}), path: file}))
        if entry["status"] != 200:
            self.is_known, self.refs[branch] = False, self.refs[branch][-1:]

    def held(self) -> list[Saved]:
        identity = self.owner.holders[self.repo]
        kept = [commit for history in self.refs.values() for commit in history[-KEPT:]]
        named = [Saved(identity, None, commit, path, file) for commit, tree in kept for path, file in tree.items()]
        return [*named, Saved(identity, None, None, None, self.unnamed)]

    def read(self, files: list[Saved]) -> None:
        for saved in files:
            self.owner.read(saved)


def play(stage: Any) -> None:
    stage.estate.env["TESSERA_PRUNE_INTERVAL"] = "1s"
    stage.open()
    stage.migrate()
    owners = [stage.owner(f"trainer{number}", "P65") for number in range(4)]
    trainings = [[Training(owner)] for owner in owners]
    taken: list[Any] = []

    def train(own: list[Training]) -> None:
        for _ in range(10):
            own[-1].step() if own[-1].is_known else own.append(Training(own[-1].owner))

    def prune(pruner: Owner, own: list[Training]) -> None:
        for repo in [own[-1].repo] * 10 * own[-1].is_known:
            answer = pruner.attempt(repo, "POST", f"/api/models/{repo}/prune", {"rule": RULE})
            taken.extend(json.loads(answer.body)["files"] if answer.status == 200 and answer.whole else [])

    def strike_a_node() -> None:
        time.sleep(3)
        stage.strike_a_node()

    prunes = [functools.partial(prune, stage.owner(f"pruner{number}", "P65"), own) for number, own in enumerate(trainings)]
    with stage.meanwhile(*(functools.partial(train, own) for own in trainings), *prunes, stage.sweep, strike_a_node):
        time.sleep(SECONDS)
    stage.measure("P65", "the files that prunes took", len(taken), least=20)
    stage.stop_load()
    begun = [training for own in trainings for training in own if any(training.refs.values())]
    for training in begun:
        stage.must("P65", "prune", training.repo, "--keep-last", str(KEPT), "--yes")
    stage.collect("--grace", "0s")
    stage.restart(stage.estate.nodes)
    for training in begun:
        with training.owner.noting(last=True):
            training.read(training.held())
    stage.must("P65", "check", "--read-data")
    stage.read_back_load()
