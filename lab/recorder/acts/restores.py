"""A store is backed up under load and restored, three times over, so that each restore meets what the earlier ones left (P39)."""
import time

from disks import Cell, restore, save_large
from estate import Stuck


def play(stage):
    stage.open()
    stage.migrate()
    estate, backup = stage.estate, f"{stage.estate.folder}/backup"
    owners, unlucky = [stage.owner(f"keeper{number}", "P39") for number in range(8)], stage.owner("unlucky", "P39")
    assert unlucky.make("ada/undeleted") and unlucky.make("ada/unpurged") and unlucky.make("ada/copies")
    large = {repo: save_large(stage, unlucky, repo, family=repo) for repo in ("ada/undeleted", "ada/unpurged")}
    # A restore repeats the others' removals, which can leave them few files.
    steady = [stage.owner(f"steady{number}", "P39") for number in range(4)]
    stage.together(fill_repositories, owners + steady)

    def back_up_under_load(*grace):
        with stage.meanwhile(stage.strike_a_node, lambda: stage.command("gc", "run", *grace), *(lambda o=owner: change_things(o) for owner in owners)):
            time.sleep(3)
            stage.must("P39", "backup", "create", backup, *estate.store)
            time.sleep(3)

    def restore_and_read(*flags, **notes):
        if not restore(stage, backup, flags=flags):
            raise Stuck("no store is left to go on with")
        for owner in [*owners, *steady, unlucky]:
            take_stock(owner)
            owner.read_all(**notes)
        stage.must("P37", "check", "--read-data")

    # With the usual grace nothing is swept, so the first restore can undo a purge and a deletion. It repeats the others.
    back_up_under_load()
    unlucky.purge("ada/unpurged", large["ada/unpurged"][0].etag)
    unlucky.remove("ada/undeleted")
    stage.close()
    stage.collect()
    restore_and_read("--bring-back", "ada/unpurged", "--bring-back", "ada/undeleted")

    back_up_under_load()
    rot_and_heal(stage, unlucky, large)
    restore_and_read()

    assert unlucky.save("ada/copies", twice := unlucky.weights()) and unlucky.purge("ada/copies", twice.etag) and unlucky.upload("ada/copies", twice)
    back_up_under_load("--grace", "0s")
    unlucky.purge("ada/copies", twice.etag)
    stage.collect("--grace", "0s")
    restore_and_read(last=True)


def fill_repositories(owner):
    for _ in range(2):
        if owner.make(repo := f"ada/{owner.unique()}"):
            for file in (owner.weights(), owner.weights(), owner.weights(), owner.text()):
                owner.save(repo, file)


def change_things(owner):
    rng = owner.rng
    for _ in range(6):
        repo, draw = owner.holders and rng.choice(list(owner.holders)), rng.random()
        if len(owner.holders) < 2:
            owner.make(f"ada/{owner.unique()}")
        elif draw < .4 or not owner.files_of(repo):
            owner.save(repo, rng.choice([owner.weights, owner.weights, owner.text])())
        elif draw < .7:
            owner.purge(repo, rng.choice(owner.files_of(repo)[:3]).etag)
        elif draw < .92:
            owner.upload(repo, rng.choice(owner.files_of(repo)[:3]))
        else:
            owner.remove(repo)


def rot_and_heal(stage, owner, large):
    """The chunks move to other objects after the backup, so the restore must find them there."""
    for _, key in large.values():
        Cell(stage.estate).rot(key)
    stage.must("P37", "check", "--read-data", expect=6)
    for file, _ in large.values():
        owner.save("ada/copies", file)
    stage.must("P38", "check", "--read-data")


def take_stock(owner):
    """A restore forgets some repositories, and brings others back."""
    with owner.noting(tolerated=[404]):
        owner.holders = {name: identity for identity, name in owner.names.items() if owner.refs(name)}
