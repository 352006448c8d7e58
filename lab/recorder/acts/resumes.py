"""Real chunk clients are killed in mid-upload and run again, after whatever can happen to the packs that they had sent (P64)."""

import contextlib
import functools
import itertools
import os
import socket
import subprocess
import tempfile
import threading
import time
from collections.abc import Iterator
from typing import Any

import programs
from disks import Cell
from owner import Owner, Saved
from wire import File, now

SIZE = 90_000_000
CLIENTS = ["0.34.4", "1.23.0", "2.9.0", "tessera"]
HARMLESS = ["nothing", "an edit", "a new repository"]
HARMFUL = ["a sweep", "a purge", "rot", "loss"]


class Relay:
    """Counts what a client sends to a gateway, and passes on no more than `limit`."""

    def __init__(self, gateway: str, limit: float):
        self.port, self.limit, self.sent, self.lock = int(gateway.rpartition(":")[2]), limit, 0, threading.Lock()
        self.sockets = [socket.create_server(("127.0.0.1", 0))]

    @contextlib.contextmanager
    def open(self) -> Iterator[str]:
        threading.Thread(target=self.accept, daemon=True).start()
        yield f"http://127.0.0.1:{self.sockets[0].getsockname()[1]}"
        for end in self.sockets:
            with contextlib.suppress(OSError):
                end.shutdown(socket.SHUT_RDWR)

    def accept(self) -> None:
        with contextlib.suppress(OSError):
            while near := self.sockets[0].accept()[0]:
                self.sockets += [near, far := socket.socket()]
                far.connect_ex(("127.0.0.1", self.port))
                for arguments in (near, far, True), (far, near, False):
                    threading.Thread(target=self.copy, args=arguments, daemon=True).start()

    def copy(self, source: socket.socket, sink: socket.socket, counts: bool) -> None:
        with contextlib.suppress(OSError):
            while data := source.recv(1 << 18):
                with self.lock:
                    self.sent += len(data) * counts
                if self.sent > self.limit:
                    return
                sink.sendall(data)
        with contextlib.suppress(OSError):
            sink.shutdown(socket.SHUT_RDWR)


def push(stage: Any, owner: Owner, client: str, repo: str, file: File, share: float = float("inf")) -> int | None:
    """Kills the client once it has sent that share of the file. Gives the bytes that it sent, if it succeeded."""
    path, relay = owner.unique() + ".bin", Relay(owner.gateway(), share * len(file.data))
    with tempfile.TemporaryDirectory(dir=stage.estate.folder) as folder, relay.open() as url:
        programs.put(folder, "new.bin", file.data)
        python = f"{programs.TOOLS}/huggingface-hub-{client}/bin/python"
        command = [python, "-c", programs.LIBRARY_SCRIPT, "upload", repo, path, "new.bin", path]
        if client == "tessera":
            command = [stage.estate.tessera, "push", repo, "new.bin", path, "--url", url, "--json", "--quiet"]
        settings = {"HF_ENDPOINT": url, "HF_TOKEN": owner.token, "TESSERA_TOKEN": owner.token,
                    "HF_HUB_DISABLE_PROGRESS_BARS": "1", "HF_HUB_DISABLE_TELEMETRY": "1"}
        if share < 1:
            settings |= {"PATH": os.environ["PATH"], "HOME": folder}
            with subprocess.Popen(command, cwd=folder, env=settings, stdout=subprocess.DEVNULL, stderr=subprocess.DEVNULL) as process:
                deadline = now() + programs.PATIENCE
                while relay.sent <= relay.limit and process.poll() is None and now() < deadline:
                    time.sleep(0.02)
                process.kill()
            return None
        with owner.op("put", tool=client, repo=repo, etag=file.etag) as entry:
            commit = programs.run(entry, command, folder, settings).get("commit")
    if not commit:
        return None
    with owner.op("commit", repo=repo, commit=commit, changes={path: file.etag}, status=200):
        owner.saved.append(Saved(owner.holders[repo], commit, commit, path, file))
    owner.read(owner.saved[-1])
    return relay.sent


def play(stage: Any) -> None:
    stage.open()
    busy = [stage.owner(f"resumer{number}", "P64") for number in range(2)]
    assert all([owner.make(f"ada/{owner.name}") for owner in busy])

    def strike_a_node() -> None:
        time.sleep(6)
        stage.strike_a_node()

    with stage.meanwhile(stage.sweep, strike_a_node):
        stage.together(functools.partial(resume_across_the_switch, stage), busy)
    stage.migrate()
    stage.stop_load()
    owner, stranger = stage.owner("resumer", "P64"), stage.owner("stranger", "P64", "bob")
    for event, client in zip(HARMLESS + HARMFUL, itertools.cycle(stage.rng.sample(CLIENTS, len(CLIENTS))), strict=False):
        resume_after(stage, owner, client, event)
    assert owner.make("ada/secret") and stranger.make("bob/guess")
    push(stage, owner, "tessera", "ada/secret", file := owner.weights(SIZE), 0.5)
    theirs = push(stage, stranger, "tessera", "bob/guess", file) or 0
    another = push(stage, stranger, "tessera", "bob/guess", stranger.weights(SIZE)) or SIZE
    stage.measure("P64", "what a stranger sends of the same file", theirs, least=another * 0.98)

    stage.verify()
    stage.estate.kill("legacy")
    stage.collect("--grace", "0s", "--upload-timeout", "0s")
    stage.restart(stage.estate.nodes)
    for reader in [*busy, owner, stranger]:
        reader.read_all(last=True)
    stage.must("P64", "check", "--read-data")
    stage.read_back_load()


def resume_across_the_switch(stage: Any, owner: Owner) -> None:
    repo = f"ada/{owner.name}"
    for turn, client in enumerate(owner.rng.sample(CLIENTS, 3)):
        push(stage, owner, client, repo, file := owner.weights(SIZE), owner.rng.uniform(0.2, 0.55))
        if turn == 1:
            stage.command("migrate", "start", "--rate", "unlimited", "--repository", f"models/{repo}", limit=10)
        push(stage, owner, owner.rng.choice(CLIENTS), repo, file)


def resume_after(stage: Any, owner: Owner, client: str, event: str) -> None:
    repo, cell, file = f"ada/{owner.unique()}", Cell(stage.estate), owner.file(event, 0, SIZE)
    assert owner.make(repo)
    before = cell.large_objects()
    push(stage, owner, client, repo, file, 0.5)
    time.sleep(3)
    sent = cell.large_objects() - before
    stage.measure("P64", f"the number of packs that are kept before {event}", len(sent), least=1)
    if event == "an edit":
        file = owner.file(event, 1, SIZE)
    elif event == "a new repository":
        assert owner.remove(repo) and owner.make(repo)
    elif event == "a sweep":
        stage.collect("--grace", "0s", "--upload-timeout", "0s")
    elif event == "a purge":
        assert owner.upload(repo, file) and owner.purge(repo, file.etag)
        stage.must("P35", "gc", "run", "--grace", "0s", "--upload-timeout", "0s")
    for key in sent if event in ("rot", "loss") else ():
        (cell.rot if event == "rot" else cell.lose)(key)
    # An upload that meets damage may be refused once, and must then succeed.
    with owner.noting(tolerated=[0] * (event in ("rot", "loss")), after=event):
        again = push(stage, owner, client, repo, file)
    if event == "nothing":
        stage.measure("P64", f"what {client} sends again", again or SIZE, most=SIZE * 0.45)
    elif again is None:
        push(stage, owner, client, repo, file)
