"""An etcd group that an act founds itself, as an operator would."""

import contextlib
import glob
from typing import Any

from programs import TOOLS

FIRST_PORT = 2000  # below every block that a cluster can get


class Group:
    def __init__(self, stage: Any, number: int):
        self.stage, self.estate, self.number = stage, stage.estate, number
        self.ports = {f"member-{number}{letter}": FIRST_PORT + 20 * number + 2 * place for place, letter in enumerate("abc")}
        for name in self.ports:
            stage.must("P68", "etcd", "create", "--data", f"{self.estate.cluster}/{name}")
            self.configure(name)
        stage.together(self.estate.start, self.ports)

    def configure(self, name: str) -> None:
        """It counts from the member's next start."""
        (etcd,) = glob.glob(f"{TOOLS}/etcd/**/bin/etcd", recursive=True)
        members = [f"--member={member}=http://127.0.0.1:{port},http://127.0.0.1:{port + 1}" for member, port in self.ports.items()]
        flags = ["--data", f"{self.estate.cluster}/{name}", "--group", f"added-{self.number}", "--name", name, "--etcd", etcd]
        self.estate.others[name] = ([self.estate.tessera, "etcd", "run", *flags, *members], f"http://127.0.0.1:{self.ports[name]}/health")
        self.estate.own_env[name] = {"GOMAXPROCS": "4"}

    def urls(self) -> list[str]:
        return [f"http://127.0.0.1:{port}" for port in self.ports.values()]

    def kill(self) -> None:
        self.stage.together(self.estate.kill, self.ports)

    def silenced(self) -> contextlib.AbstractContextManager[None]:
        """Requests reach it, and its replies are lost."""
        return self.estate.firewall("group", [f"tcp sport {port}" for port in self.ports.values()])
