"""Before the migration starts, owners rename repositories on the legacy hub, use the names again, purge and delete (P5, P20, P21, P34)."""
import threading
import time

from owner import Saved

STEPS, TURNS = 24, 5
# Each letter is a name. These come about too seldom in a random walk, so some owners follow them step by step.
HABITS = ["make a, wait, rename a b, make a, purge a, delete a, rename b a",
          "make a, make b, purge a, rename a c, rename b a",
          "make a, branch a, wait, rename a b, make a",
          "make a, make b, branch b, wait, delete a, rename b a, look b",
          "make a, rename a b, look a, wait, make a, rename a c",
          "make a, upload a b"]
# A purge waits for the switch, and the others delete many of their repositories before that. These keep theirs.
PURGING = "make a, make b, purge a, wait, rename a c, make a, purge b"


def play(stage):
    stage.open("--git")
    habits = HABITS * 2 + [None] * 8 + [PURGING] * 6
    owners = []
    def follow(number):
        """If a fault stops one owner, another begins the habit again under other names. Both are judged."""
        for turn in range(TURNS):
            owners.append(owner := stage.owner(f"namer{number}x{turn}", "P5"))
            if shuffle_names(owner, habits[number]):
                return
    with stage.meanwhile(stage.strike_a_node, stage.sweep):
        stage.together(follow, range(len(habits)))
    for owner in owners:
        with owner.at_hub():
            ask_each_name(owner, "of the hub")
        ask_each_name(owner, "before the switch")
        owner.read_all()

    stage.start_migration()
    with stage.meanwhile(stage.strike_a_node, stage.sweep):
        stage.together(lambda owner: owner.purge_again(), owners)
        stage.command("migrate", "wait", "--timeout", "45s")
    stage.await_switches([repo for owner in owners for repo in owner.holders])
    stage.together(lambda owner: owner.purge_again(), owners)
    stage.stop_load()
    verdict = stage.verify()["result"]
    stage.collect("--grace", "0s")
    if verdict.get("legacy_can_be_turned_off"):
        stage.estate.kill("legacy")
    stage.restart(stage.estate.nodes)
    for owner in owners:
        ask_each_name(owner, "after the switch")
        owner.read_all(among=owner.holders, last=True)
    stage.read_back_load()


def name(owner, letter):
    return f"ada/{owner.name}-{letter}"


def random_walk(owner):
    for _ in range(STEPS):
        taken = [letter for letter in "abc" if name(owner, letter) in owner.holders]
        free = [letter for letter in "abc" if letter not in taken]
        steps = [f"make {letter}" for letter in free] * 3 + [f"look {letter}" for letter in "abc"]
        steps += [f"{verb} {letter}" for verb in ("purge", "delete", "branch") for letter in taken]
        steps += [f"{verb} {old} {new}" for verb in ("rename", "rename", "rename", "upload") for old in taken for new in free]
        yield owner.rng.choice(steps)


def shuffle_names(owner, habit):
    """All her repositories hold the same weights. She stops at a write that goes unanswered, since she then does not know where each name leads."""
    shared = owner.weights()
    writes = {"make": lambda repo: owner.make(repo) and owner.save(repo, owner.text(), "who.txt") and owner.save(repo, shared),
              "purge": lambda repo: owner.purge_now_or_later(repo, shared.etag), "delete": owner.remove, "branch": lambda repo: commit_to_brief_branch(owner, repo)}
    others = {"rename": owner.rename, "upload": lambda old, new: upload_across_rename(owner, old, new), "look": lambda repo: look(owner, repo),
              "wait": lambda: time.sleep(2.1)}  # so that the next repository is not made in the same second
    for step in habit.split(", ") if habit else random_walk(owner):
        verb, *letters = step.split()
        if not {**writes, **others}[verb](*(name(owner, letter) for letter in letters)) and verb in writes:
            return False
    return True


def look(owner, repo):
    with owner.noting(tolerated=[404]):
        owner.resolve(repo, "main", "who.txt")


def upload_across_rename(owner, old, new):
    file, identity = owner.weights(600_000), owner.holders[old]
    renaming = threading.Timer(.5, owner.rename, [old, new])
    renaming.start()
    with owner.noting(identity=identity, tolerated=[403, 404, 409, 429, 503]):
        owner.upload(old, file, stall=1)
    owner.saved.append(Saved(identity, None, None, None, file))  # the record says whether it was acknowledged
    renaming.join()


def commit_to_brief_branch(owner, repo):
    """The commit can then be reached only by its id."""
    branch = owner.unique()
    url = f"/api/models/{repo}/branch/{branch}"
    return owner.attempt(repo, "POST", url, {}).status == 200 and owner.save(repo, owner.text(), branch=branch) and owner.attempt(repo, "DELETE", url).status == 200


def ask_each_name(owner, moment):
    """Old names too, which the hub redirects."""
    for repo in [name(owner, letter) for letter in "abc"]:
        owner.compare(moment, repo, f"/{repo}/resolve/main/who.txt")
