"""Owners push with git through the gateways, forced and not, across their switches, while nodes are struck (P59, P124, P125).

Each branch and tag is judged as a key whose value is a commit.
"""

import functools
import json
import os
import subprocess
import time
from typing import Any

from owner import Owner, Saved
from wire import PATIENCE, File

OWNERS, REPOSITORIES = 4, 4
REFS = ["refs/heads/main", "refs/heads/side", "refs/heads/a/b", "refs/tags/v1", "refs/tags/v2"]


class Clone:
    """An owner's copy of one repository."""

    def __init__(self, owner: Owner, repo: str, folder: str):
        self.owner, self.repo, self.folder, self.is_left_alone = owner, repo, folder, False
        self.commits_at_switch = 0
        self.first_name, self.last_asked_name, self.has_unanswered_push = repo, repo, False
        os.makedirs(folder)
        self.git("clone", "-q", f"{owner.hub}/{repo}", ".")
        self.heads = {REFS[0]: self.git("rev-parse", "HEAD").stdout.strip()}
        self.commits = list(self.heads.values())
        with self.write(REFS[0], self.commits[0]) as entry:
            entry["status"] = 200

    def git(self, *words: str, check: bool = True) -> subprocess.CompletedProcess[str]:
        settings = ["-c", "user.name=ada", "-c", "user.email=ada@example.com", "-c", "http.extraHeader=Authorization: Bearer ada"]
        environment = {"PATH": os.environ["PATH"], "HOME": self.folder, "GIT_TERMINAL_PROMPT": "0"}
        command = ["timeout", str(PATIENCE), "git", "-C", self.folder, *settings, *words]
        return subprocess.run(command, env=environment, capture_output=True, text=True, check=check)

    def write(self, ref: str, commit: str | None) -> Any:
        return self.owner.op("key-write", repo=self.repo, key=f"{self.first_name} {ref}", value=commit, s3_etag=commit)

    def step(self) -> None:
        """Adds to a ref, replaces it, puts it back at an earlier commit, or deletes it. Or renames the repository."""
        owner, rng = self.owner, self.owner.rng
        ref, way = rng.choice(REFS), rng.choice(["add", "add", "add", "replace", "back", "delete"])
        if rng.random() < 0.08:
            self.rename(f"ada/{owner.unique()}-renamed")
        elif way == "delete" and ref != REFS[0]:
            self.push(ref, None)
        elif way == "back":
            self.push(ref, rng.choice(self.commits))
        elif (file := rng.choice([owner.text, owner.weights])()).inline or owner.upload(self.repo, file):
            path = owner.unique() + (".txt" if file.inline else ".bin")
            commit = self.commit(way == "add" and self.heads.get(ref) or rng.choice(self.commits), path, file)
            if self.push(ref, commit):
                self.commits.append(commit)
                with owner.op("commit", repo=self.repo, commit=commit, changes={path: file.etag}, status=200):
                    owner.saved.append(saved := Saved(owner.holders[self.repo], commit, commit, path, file))
                owner.read(saved)
        self.read_refs(owner) if rng.random() < 0.5 else self.list_refs()

    def rename(self, name: str) -> None:
        """After a failure she leaves the repository alone, and its old name must still lead to it."""
        owner, self.last_asked_name = self.owner, name
        with owner.op("rename", repo=self.repo, to=name, tolerated=[410, 503]) as entry:
            owner.ask(entry, "POST", "/api/repos/move", {"fromRepo": self.repo, "toRepo": name})
        if entry["status"] == 200:
            owner.holders[name] = owner.holders.pop(self.repo)
            owner.names[owner.holders[name]] = self.repo = name
        else:
            self.is_left_alone = True

    def commit(self, parent: str, path: str, file: File) -> str:
        self.git("checkout", "-q", "--detach", parent)
        pointer = f"version https://git-lfs.github.com/spec/v1\noid sha256:{file.etag}\nsize {len(file.data)}\n"
        with open(f"{self.folder}/{path}", "wb") as written:
            written.write(file.data if file.inline else pointer.encode())
        self.git("add", path)
        self.git("commit", "-qm", path)
        return self.git("rev-parse", "HEAD").stdout.strip()

    def push(self, ref: str, commit: str | None) -> bool:
        with self.write(ref, commit) as entry:
            done = self.git("push", "--force", f"{self.owner.gateway()}/{self.repo}", f"{commit or ''}:{ref}", check=False)
            entry.update(status=0 if done.returncode else 200, error=done.stderr[-400:])
            if done.returncode and "may or may not" in done.stderr:
                entry.update(tolerated=[0])
        self.has_unanswered_push |= entry["status"] == 0
        if not done.returncode:
            self.heads[ref] = commit or ""
        return not done.returncode

    def list_refs(self, source: str | None = None) -> None:
        """As git sees them, at a gateway or in a clone."""
        owner, keys = self.owner, [f"{self.first_name} {ref}" for ref in REFS]
        with owner.op("key-list", repo=self.repo, watched=keys) as entry:
            protocol = f"protocol.version={owner.rng.choice([0, 2])}"
            done = self.git("-c", protocol, "ls-remote", source or f"{owner.gateway()}/{self.repo}", *REFS, check=False)
            entry.update(status=0 if done.returncode else 200, error=done.stderr[-400:])
            if not done.returncode:
                entry["found"] = sorted((f"{self.first_name} {ref}", commit) for commit, ref in map(str.split, done.stdout.splitlines()))

    def mirror(self, stage: Any) -> None:
        """A new clone must be whole by git's own check, and its refs are judged like any others."""
        url, folder = f"{self.owner.gateway()}/{self.repo}", f"{self.folder}.mirror"
        steps = [("clone", "-q", "--mirror", url, folder), ("-C", folder, "fsck", "--strict")]
        failures = [done.stderr[-400:] for step in steps if (done := self.git(*step, check=False)).returncode]
        stage.measure("P124", f"the number of steps of a clone that failed ({failures})", len(failures), most=0)
        self.list_refs(folder)

    def export(self, stage: Any) -> None:
        """The legacy hub must then show the same refs, and serve every file that they lead to."""
        owner, url = self.owner, f"{self.owner.hub}/{self.repo}"
        settings = {"TESSERA_URL": owner.gateway(), "TESSERA_TOKEN": "ada", "TESSERA_EXPORT_TOKEN": "ada"}
        stage.must("P125", "export", self.repo, "--to", url, env=settings)
        self.list_refs(url)
        self.git("clone", "-q", "--mirror", url, folder := f"{self.folder}.exported")
        reachable = self.git("-C", folder, "rev-list", "--all").stdout.split()
        with owner.at_hub(), owner.noting(promise="P125"):
            for saved in owner.saved:
                if saved.commit in reachable:
                    owner.read(saved)

    def read_refs(self, reader: Owner) -> None:
        with reader.op("key-list", repo=self.repo, watched=[f"{self.first_name} {ref}" for ref in REFS]) as entry:
            answer = reader.ask(entry, "GET", f"/api/models/{self.repo}/refs", follow=bool)
            entry["status"] *= answer.whole
            if entry["status"] == 200:
                refs = [ref for kind in ("branches", "tags") for ref in json.loads(answer.body)[kind]]
                entry["found"] = sorted((f"{self.first_name} {ref['ref']}", ref["targetCommit"]) for ref in refs)


def play(stage: Any) -> None:
    stage.open("--git")
    owners, clones = [stage.owner(f"pusher{number}", "P59") for number in range(OWNERS)], []
    for owner in owners:
        repos = [f"ada/{owner.name}-{number}" for number in range(REPOSITORIES)]
        with owner.at_hub():
            assert all([owner.make(repo) and owner.save(repo, owner.text()) for repo in repos])
        clones.append([Clone(owner, repo, f"{stage.estate.folder}/clones/{repo}") for repo in repos])

    def strike_a_node() -> None:
        time.sleep(3)
        stage.strike_a_node()

    stage.must("P27", "migrate", "start", "--no-switch", "--rate", "unlimited")
    with stage.meanwhile(strike_a_node, stage.sweep):
        stage.together(functools.partial(push_through_switches, stage), clones)
    stage.measure("P59", "the pushes that were acknowledged", sum(len(clone.commits) for clone in sum(clones, [])), least=80)
    crossed = sum(0 < it.commits_at_switch < len(it.commits) for it in sum(clones, []))
    stage.measure("P59", "the repositories that took pushes both before and after their switch", crossed, least=8)

    stage.start_migration()
    stage.command("migrate", "wait", "--timeout", "30s")
    for clone in sum(clones, []):
        if clone.has_unanswered_push:  # as the guide says, after a gateway's death in a forced push
            for name in sorted({clone.repo, clone.last_asked_name}):  # a rename may have landed without an answer
                if "went-backwards" in json.dumps(stage.command("migrate", "status", f"models/{name}")["result"]):
                    stage.faults.run("waive", "migrate", "waive", f"models/{name}", "went-backwards")
    stage.migrate()
    stage.stop_load()
    stage.verify()
    for clone in sum(clones, []):
        clone.export(stage)
    stage.estate.kill("legacy")
    stage.collect("--grace", "0s")
    stage.restart(stage.estate.nodes)
    for clone in sum(clones, []):
        clone.read_refs(clone.owner)
        clone.mirror(stage)
    for owner in owners:
        owner.read_all(last=True)
    stage.read_back_load()


def push_through_switches(stage: Any, clones: list[Clone]) -> None:
    reader = stage.owner(f"{clones[0].owner.name}-reader", "P59")
    for clone in clones:

        def order(clone: Clone = clone) -> None:
            clone.read_refs(reader)
            if len(clone.commits) > 6 and not clone.commits_at_switch:
                stage.command("migrate", "start", "--repository", f"models/{clone.repo}", limit=8)
                if stage.command("migrate", "status", f"models/{clone.repo}", limit=8)["result"].get("stage") == "switched":
                    clone.commits_at_switch = len(clone.commits)

        with stage.meanwhile(order):
            for _ in range(40):
                if not clone.is_left_alone:
                    clone.step()
