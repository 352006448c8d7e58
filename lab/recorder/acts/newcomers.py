"""Tokens that no gateway has seen pull and push, before, during and after the switch, and try for more than the hub gives them (P56)."""

import functools
import time
from typing import Any

from acts.rights import COMMIT
from owner import Owner

WAVES = 5
# Each kind of token, with the flag that limits it on the hub, and what it may do in `lab/one` and in `lab/two`.
KINDS = {
    "member": ("", "write", "write"),
    "readonly": ("--read-only-tokens={}", "read", "read"),
    "reader": ("--reading-members={}:lab", "read", "read"),
    "narrow": ("--narrow-tokens={}:lab/one", "write", None),
    "stranger": ("", None, None),
}
REPOS = ["lab/one", "lab/two"]


def play(stage: Any) -> None:
    names = [[f"{kind}{wave}x{number}" for kind in KINDS for number in range(3)] for wave in range(WAVES)]
    flags = ["--user=lea:lea:lab"]
    for name in sum(names, []):
        flags += [f"--user={name}:{name}" + ":lab" * (kind_of(name) != "stranger"), *KINDS[kind_of(name)][0].format(name).split()]
    stage.open(*flags)
    lea, waves = stage.owner("lea", "P56", "lea"), [[stage.owner(name, "P56", name) for name in wave] for wave in names]
    for repo in REPOS:
        assert lea.make(repo) and lea.save(repo, lea.weights(), "w.bin")

    # A token with a limit that Tessera cannot express would hold up the switch, so those come only after it.
    early = [[user for user in wave if kind_of(user.name) != "narrow"] for wave in waves[:2]]
    stage.together(functools.partial(arrive, lea), early[0])
    with stage.meanwhile(stage.migrate):
        stage.together(functools.partial(arrive, lea), early[1])
    stage.together(functools.partial(arrive, lea), waves[2])
    with stage.meanwhile(stage.strike_a_node):
        stage.together(functools.partial(arrive, lea), waves[3] + waves[4])

    stage.stop_load()
    # The narrow tokens have used it since its switch, and would keep the hub on.
    stage.command("migrate", "waive", "lab/one", "unknown-rights")
    stage.command("migrate", "verify", limit=60)
    with stage.faults.fault("off", "legacy"):
        stage.estate.kill("legacy")
        stage.restart(stage.estate.nodes)
    time.sleep(2)
    for user in early[0] + early[1] + waves[2]:
        if kind_of(user.name) in ("member", "readonly", "reader"):
            try_everything(lea, user)
    lea.read_all(last=True)
    stage.read_back_load()


def kind_of(name: str) -> str:
    return name.rstrip("0123456789x")


def arrive(lea: Owner, user: Owner) -> None:
    time.sleep(user.rng.uniform(0, 2))
    for _ in range(2):
        try_everything(lea, user)


def try_everything(lea: Owner, user: Owner) -> None:
    """What its first request does, and where, is left to chance."""
    kind = kind_of(user.name)
    tries = [(repo, right, access) for repo, right in zip(REPOS, KINDS[kind][1:], strict=True) for access in ("read", "write")]
    for repo, right, access in user.rng.sample(tries, len(tries)):
        is_allowed = right in (access, "write")
        # Once a token is found to have an unknown limit, it needs the hub's yes in what has switched. It gets a 503 until it is tried.
        known = is_allowed and "a token with a limit that the hub does not state was refused what the hub allows it"
        with user.noting(tolerated=[403, 404, 503] if kind == "narrow" else [], known=known):
            if access == "read":
                user.attempt(repo, "GET", f"/{repo}/resolve/main/w.bin", forbidden=None if is_allowed else "the hub does not let it read")
            elif not is_allowed:
                headers = {"Content-Type": "application/x-ndjson"}
                user.attempt(repo, "POST", f"/api/models/{repo}/commit/main", COMMIT, headers, "the hub does not let it write")
            else:
                user.holders = lea.holders
                if user.save(repo, user.weights()):
                    lea.saved.append(user.saved[-1])
