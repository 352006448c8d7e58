"""After the switch, teams share one branch by git, git-lfs and the Hub API, while nodes, etcd members and disks are struck (P125 to P127).

Nobody forces a push. The branch is judged as a key whose value is its head's title, and each new clone by `histories.py`.
"""

import contextlib
import functools
import os
import re
import shutil
import subprocess
import time
from collections.abc import Iterator
from typing import Any

import content
from judge import SLACK
from operators import shuffled
from owner import Owner, Saved
from programs import TOOLS
from wire import PATIENCE, File

MIGRATED, MADE_HERE = "ada/team-migrated", "ada/team-made-here"
SECONDS = 75
RULES = "*.bin filter=lfs diff=lfs merge=lfs -text\n"
LOST_A_RACE = r"fetch first|non-fast-forward"
ASKS_TO_RETRY = r"may or may not|try again"
ETCD_STRIKES = ["kill", "pause", "cut-all", "cut-replies"]


class Member:
    """One person's clone. Each command goes to another gateway."""

    def __init__(self, owner: Owner, repo: str, folder: str):
        self.owner, self.repo, self.folder, self.key = owner, repo, folder, f"{repo} main"
        os.makedirs(folder)
        self.git("init", "-q", "-b", "main")

    def git(self, *words: str, check: bool = True, **more: str) -> subprocess.CompletedProcess[str]:
        settings = ["user.name=ada", "user.email=ada@example.com", "lfs.locksverify=false", "gc.auto=0", "transfer.fsckObjects=true"]
        settings += ["filter.lfs.process=git-lfs filter-process", "filter.lfs.required=true"]
        settings += [f"protocol.version={self.owner.rng.choice([0, 2])}"]
        environment = {"PATH": f"{os.environ['PATH']}:{TOOLS}/git-lfs/root/usr/bin", "HOME": self.folder, "GIT_TERMINAL_PROMPT": "0"}
        command = ["timeout", str(PATIENCE), "git", "-C", self.folder, *(word for it in settings for word in ("-c", it)), *words]
        return subprocess.run(command, env=environment | more, capture_output=True, text=True, errors="replace", check=check)

    def remote(self, entry: dict[str, Any], site: str | None = None) -> str:
        site = site or self.owner.gateway()
        entry.update(tool="git", ports=[int(site.rpartition(":")[2])])
        return f"{site.replace('//', f'//user:{self.owner.token}@')}/{self.repo}"

    def fetch(self, site: str | None = None) -> str | None:
        """Git itself refuses a branch that has lost a commit. Gives the head's title."""
        with self.owner.op("key-list", repo=self.repo, watched=[self.key]) as entry:
            if note(entry, self.git("fetch", self.remote(entry, site), "main:refs/remotes/hub/main", check=False)):
                title = self.git("log", "-1", "--format=%s", "hub/main").stdout.strip()
                entry["found"] = [(self.key, title)]
                return title
        return None

    def write(self, title: str, path: str, file: File, parent: str | None) -> Any:
        known = dict(value=title, s3_etag=title, if_etag=parent, path=path, digest=content.digest(file.data))
        return self.owner.op("key-write", repo=self.repo, key=self.key, **known)

    def new_file(self) -> tuple[str, File]:
        file = self.owner.rng.choice([self.owner.text, functools.partial(self.owner.weights, 30_000)])()
        return self.owner.unique() + (".txt" if file.inline else ".bin"), file

    def commit(self, path: str, data: bytes) -> str:
        """Its title is its path."""
        self.git("checkout", "-qf", "--detach", "hub/main", GIT_LFS_SKIP_SMUDGE="1")
        with open(f"{self.folder}/{path}", "wb") as written:
            written.write(data)
        self.git("add", path)
        self.git("commit", "-qm", path)
        return self.git("rev-parse", "HEAD").stdout.strip()

    def push(self) -> None:
        """The large file goes by git-lfs, from git's hook."""
        path, file = self.new_file()
        if parent := self.fetch():
            commit = self.commit(path, file.data)
            with self.write(path, path, file, parent) as entry:
                entry["commit"] = commit
                self.git("config", "remote.hub.url", self.remote(entry))
                note(entry, self.git("push", "hub", "HEAD:refs/heads/main", check=False))
            if entry["status"] == 200:
                with self.owner.op("commit", repo=self.repo, commit=commit, changes={path: file.etag}, status=200):
                    self.owner.saved.append(saved := Saved(self.owner.holders[self.repo], commit, commit, path, file))
                with self.owner.op("put", repo=self.repo, etag=file.etag, status=200):
                    pass
                self.owner.read(saved)

    def commit_by_the_api(self) -> None:
        owner, (path, file) = self.owner, self.new_file()
        if file.inline or owner.upload(self.repo, file):
            with self.write(path, path, file, None) as entry:
                owner.commit(self.repo, "main", {path: file}, title=path, outcome=entry)
        with owner.op("key-list", repo=self.repo, watched=[self.key]) as entry:
            if log := owner.json(entry, "GET", f"/api/models/{self.repo}/commits/main?limit=1"):
                entry["found"] = [(self.key, log[0]["title"])]
        time.sleep(1)

    def clone(self, site: str | None = None) -> None:
        """A whole one or a partial one, with its large files."""
        folder, flags = f"{self.folder}.clone", self.owner.rng.choice([[], [] if site else ["--filter=blob:none"]])
        with self.owner.op("clone", repo=self.repo, key=self.key) as entry:
            if note(entry, self.git("clone", "-q", *flags, self.remote(entry, site), folder, check=False)):
                log = self.git("-C", folder, "log", "--reverse", "--format=%H %s").stdout.splitlines()
                paths = [path for path in os.listdir(folder) if not path.startswith(".git")]
                entry.update(log=[line.split(" ", 1) for line in log], files={path: digest_of_file(f"{folder}/{path}") for path in paths})
        shutil.rmtree(folder, ignore_errors=True)


def digest_of_file(path: str) -> str:
    with open(path, "rb") as file:
        return content.digest(file.read())


def note(entry: dict[str, Any], done: subprocess.CompletedProcess[str]) -> bool:
    """Gives git's words the status that they stand for. A wrong answer counts as a refusal, which no fault excuses."""
    said, status = done.stderr, 0
    if not done.returncode:
        status = 200
    elif re.search(LOST_A_RACE, said):
        status = 412
    elif code := re.search(r"(?:returned error:|HTTP) (\d\d\d)\b", said):
        status = int(code[1])
    elif re.search(r"Authentication failed|not found|purged or blocked|\[40\d\]|fsck|did not send all|not our ref|inflate", said):
        status = 400
    elif re.search(r"remote rejected|remote error", said) and not re.search(ASKS_TO_RETRY, said):
        status = 400
    entry.update(status=status, error=said[-600:] if done.returncode else None)
    return status == 200


def play(stage: Any) -> None:
    stage.open("--git")
    estate, founder = stage.estate, stage.owner("founder", "P126")

    def member(name: str, repo: str, promise: str = "P126") -> Member:
        owner = stage.owner(f"{name}-{repo.rpartition('-')[2]}", promise)
        owner.holders, owner.names = founder.holders, founder.names
        return Member(owner, repo, f"{estate.folder}/clones/{owner.name}")

    with founder.at_hub():
        found(member("first", MIGRATED), founder)
    pushers = [member(f"pusher{number}", MIGRATED) for number in range(2)]
    assert all([it.fetch(estate.legacy) for it in pushers])
    stage.migrate()
    found(member("first", MADE_HERE), founder)
    pushers += [member(f"pusher{number}", MADE_HERE) for number in range(2)]
    for it in pushers:
        it.git("lfs", "install", "--local")
    others = {role: [member(role, repo) for repo in (MIGRATED, MADE_HERE)] for role in ("trainer", "fetcher", "cloner")}
    work = [it.push for it in pushers] + [it.commit_by_the_api for it in others["trainer"]] + [it.fetch for it in others["fetcher"]]
    work += [functools.partial(slowly, it.clone) for it in others["cloner"]]

    def export(**how: Any) -> None:
        settings = {"TESSERA_URL": founder.gateway(), "TESSERA_TOKEN": "ada", "TESSERA_EXPORT_TOKEN": "ada"}
        stage.command("export", MIGRATED, "--to", f"{estate.legacy}/{MIGRATED}", env=settings, **how)

    def break_off_an_export() -> None:
        slowly(lambda: export(kill_after=stage.rng.uniform(0.05, 1)))

    with stage.meanwhile(*work, stage.sweep, break_off_an_export):
        time.sleep(10)  # nothing is excused yet
        with stage.meanwhile(functools.partial(strike, stage, shuffled(stage.rng, strikes(estate)))):
            time.sleep(SECONDS)
    stage.stop_load()
    time.sleep(SLACK)
    export(promise="P125", expect=0)
    member("returner", MIGRATED, "P125").clone(estate.legacy)
    stage.verify()
    estate.kill("legacy")
    trespass(stage, member("trespasser", "ada/team-guarded", "P127"))
    stage.collect("--grace", "0s")
    stage.restart(estate.nodes)
    for it in others["cloner"]:
        it.clone()
    for it in pushers:
        it.owner.read_all(last=True)
    stage.must("P126", "check", "--read-data")
    stage.read_back_load()


def slowly(step: Any) -> None:
    step()
    time.sleep(3)


def found(first: Member, founder: Owner) -> None:
    """Makes the repository, with rules for git-lfs and one file."""
    path, file = "first.txt", founder.text()
    assert founder.make(first.repo)
    with first.write(path, path, file, None) as entry:
        assert founder.commit(first.repo, "main", {".gitattributes": founder.file(RULES), path: file}, title=path, outcome=entry)


def strikes(estate: Any) -> list[tuple[str, str]]:
    kinds = [("node", kind) for kind in ["kill", "kill", "pause", "term"] + ["cut-engines"] * (not estate.embedded)]
    kinds += [("etcd", kind) for kind in ETCD_STRIKES if not estate.embedded]
    return kinds + [("disk", kind) for kind in ("kill", "pause", "cut-all") if estate.has_disks]


def strike(stage: Any, kinds: Iterator[tuple[str, str]]) -> None:
    role, kind = next(kinds)
    stage.faults.guarded(stage.faults.strike, kind, stage.rng.choice(stage.estate.named(role)), stage.rng.uniform(0.5, 4))
    time.sleep(stage.rng.uniform(0, 3))


def trespass(stage: Any, member: Member) -> None:
    """Each refusal follows the same command's success, or is followed by it, so that it is not refused for another reason."""
    owner, repo = member.owner, member.repo

    def attempt(*words: str, forbidden: str | None = None, token: str = "ada") -> None:
        with owner.op("attempt", repo=repo, words=words, forbidden=forbidden) as entry:
            url = member.remote(entry).replace("user:ada@", f"user:{token}@")
            note(entry, member.git(*(url if word == "URL" else word for word in words), check=False))

    def push(**how: Any) -> None:
        attempt("push", "--no-verify", "URL", "HEAD:refs/heads/main", **how)

    def clone(**how: Any) -> None:
        attempt("clone", "--bare", "URL", f"{member.folder}.{owner.unique()}", **how)

    def prepare(path: str, data: bytes) -> None:
        attempt("fetch", "URL", "main:refs/remotes/hub/main")
        member.commit(path, data)

    @contextlib.contextmanager
    def ordered(order: list[str], undoing: list[str], delay: float = 0) -> Iterator[None]:
        stage.must("P127", *order)
        time.sleep(delay)
        yield
        stage.must("P127", *undoing)
        time.sleep(delay)

    assert owner.make(repo) and owner.save(repo, owner.file(RULES), ".gitattributes") and owner.save(repo, secret := owner.text())
    reader, writer = (stage.command("token", "create", "ada", "--same-accounts", *flags)["result"] for flags in (["--read-only"], []))
    prepare("rights.txt", b"rights")
    for token in (reader["token"], writer["token"]):
        clone(token=token)
    clone(token="bob", forbidden="the repository is another's")
    push(token="bob", forbidden="the repository is another's")
    push(token=reader["token"], forbidden="the token may only read")
    stage.must("P127", "token", "revoke", writer["id"])
    time.sleep(2)
    clone(token=writer["token"], forbidden="the token is revoked")
    push(token=writer["token"], forbidden="the token is revoked")
    push()

    assert owner.upload(repo, weights := owner.weights()) and owner.purge(repo, weights.etag)
    prepare("purged.bin", weights.data)
    push(forbidden="its large file has been purged")
    assert owner.upload(repo, weights)
    push()

    limit = stage.command("quota", "show", "ada")["result"]["used_bytes"] + 700_000
    with ordered(["quota", "set", "ada", f"{limit}B"], ["quota", "remove", "ada"], delay=6):
        prepare("fits.txt", owner.rng.randbytes(500_000))
        push()
        time.sleep(6)
        prepare("too-much.txt", owner.rng.randbytes(500_000))
        push(forbidden="the last push has taken the account's room")
    push()

    with ordered(["block", "add", digest := content.digest(secret.data), "--reason", "leaked"], ["block", "remove", digest]):
        for _ in stage.estate.nodes:
            clone(forbidden="one of its files is blocked")
    clone()
