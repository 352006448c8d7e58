"""The legacy hub loses some repositories, and has hidden others from the start. The operator salvages and recovers them (P5, P32, P43)."""
import hashlib
import json
import time

from acts.lies import PROXY_PORT, Liar

GRANT = "--grant=" + hashlib.sha256(b"ada").hexdigest()[:16]


class Hider(Liar):
    """It also leaves out of its lists the repositories that it denies."""

    def falsify(self, path, body):
        if path == "/api/models" and body.startswith(b"["):
            return 200, [model for model in json.loads(body) if model["id"] not in self.lies]
        return super().falsify(path, body)


def play(stage):
    hider = Hider(stage)
    stage.estate.hub_for_nodes = f"http://127.0.0.1:{PROXY_PORT}"
    stage.open()
    owner, stranger = stage.owner("bereft", "P32"), stage.owner("stranger", "P43", "bob")
    lost, hidden = ([f"ada/{kind}-{number}" for number in range(4)] for kind in ("lost", "hidden"))
    for repo in lost:
        write_history(owner, repo)
    with owner.at_hub():
        for repo in hidden:
            write_history(owner, repo)
    hider.lies = dict.fromkeys(hidden, ("denial", None))
    stage.must("P27", "migrate", "start", "--no-switch", "--rate", "unlimited")
    stage.must("P27", "migrate", "wait", "--timeout", "80s")
    ids = {repo: lose(stage, owner, repo) for repo in lost}
    stage.start_migration()
    stage.command("migrate", "wait", "--timeout", "15s")
    with stage.meanwhile(stage.strike_a_node, stage.sweep):
        time.sleep(4)

    with stage.meanwhile(stage.sweep):
        for repo, legacy_id in ids.items():
            stage.must("P32", "migrate", "salvage", f"models/{repo}", legacy_id, GRANT)
        assert owner.purge_again()
        shadowed = {repo: owner.holders[repo] for repo in hidden}
        for repo in hidden:
            write_history(owner, repo)
        hider.lies = {}
        stage.must("P29", "migrate", "verify", expect=None, mentions=["shadowed", '"legacy_can_be_turned_off": false'])
        for repo, identity in shadowed.items():
            stage.command("migrate", "recover", f"models/{repo}", f"models/{repo}-old", GRANT)
            owner.holders[f"{repo}-old"], owner.names[identity] = identity, f"{repo}-old"
    stage.stop_load()
    stage.verify()
    stage.estate.kill("legacy")
    stage.collect("--grace", "0s")
    stage.restart(stage.estate.nodes)
    for repo in owner.holders:
        owner.save(repo, owner.weights())
        stranger.attempt(repo, "GET", f"/api/models/{repo}/refs", forbidden="it is private")
    owner.read_all(last=True)
    stage.must("P37", "check", "--read-data")
    stage.read_back_load()


def write_history(owner, repo):
    """One file is purged, unless this goes to the hub directly."""
    purged = owner.weights()
    assert owner.make(repo) and all(owner.save(repo, file) for file in (owner.weights(), owner.text(), purged))
    owner.attempt(repo, "POST", f"/api/models/{repo}/branch/side", {})
    assert owner.save(repo, owner.weights(), branch="side", by_branch=True)
    if owner.gateways != [owner.hub]:
        assert owner.purge_now_or_later(repo, purged.etag)


def lose(stage, owner, repo):
    """Gives the id that it had. The deletion is not its owner's, so the ledger still expects its files."""
    with owner.at_hub():
        legacy_id = json.loads(owner.attempt(repo, "GET", f"/api/models/{repo}").body)["_id"]
        owner.attempt(repo, "DELETE", "/api/repos/delete", {"name": repo.split("/")[1], "organization": "ada"})
    return legacy_id
