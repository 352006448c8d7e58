"""A hub of real git holds annotated tags, merges and odd paths, and some things that Tessera cannot take over (P1, P27, P33, P34)."""
import base64
import glob
import json
import os
import subprocess
import tempfile

ODD_PATHS = ["a b+c.txt", "100%25.txt", "what?#.txt", "semi;colon=1&2.txt", "größe/名前.txt", "dots..in/..name", "back\\slash.txt", "-" * 200 + "/" + "x" * 200,
             ".#train.py", "%2F", ".?/hidden.txt"]
BLOCKED = {"ada/gated": "gated", "ada/hexadecimal": "ref-name", "ada/hollow": "hollow.bin"}
FAIR = [400, 409, 422]


def play(stage):
    stage.open("--git", "--tag-object-ids", "--gated", "ada/gated")
    owner = stage.owner("collector", "P1")
    with owner.at_hub():
        questions = plant_history(stage, owner)
        plant_obstacles(stage, owner)
    with stage.meanwhile(stage.strike_a_node):
        owner.attempt("ada/untagged", "DELETE", "/api/models/ada/untagged/tag/v1")
        save_odd_files(owner)
    with owner.at_hub():
        ask(owner, "of the hub", questions)
    ask(owner, "before the switch", questions)
    owner.read_all()

    if not stage.start_migration():  # that is a breach, and the rest can be judged without its cause
        for repo in [repo for repo in owner.holders if "path" in repo]:
            owner.remove(repo)
        stage.start_migration()
    switched = stage.await_switches(owner.holders, BLOCKED)
    with owner.at_hub():
        bypass = owner.commit("ada/history", "main", {"bypass.txt": owner.text()})
    stage.stop_load()
    stage.must("P33", "migrate", "verify", expect=None, mentions=['"legacy_can_be_turned_off": false', *BLOCKED, "legacy-main-"])
    owner.read_all(among=BLOCKED, promise="P33")

    stage.estate.kill("legacy")
    stage.restart(stage.estate.nodes)
    ask(owner, "after the switch", [question for question in questions if question[0] in switched])
    with owner.noting(promise="P33"):
        owner.attempt("ada/history", "GET", f"/api/models/ada/history/revision/{bypass}")
    owner.read_all(among=switched, last=True)
    stage.read_back_load()


def git(folder, *words):
    settings = ["-c", "user.name=ada", "-c", "user.email=ada@example.com", "-c", "http.extraHeader=Authorization: Bearer ada"]
    env = {"PATH": os.environ["PATH"], "GIT_CONFIG_NOSYSTEM": "1"}
    return subprocess.run(["git", "-C", folder, *settings, *words], env=env, capture_output=True, text=True, check=True).stdout.strip()


def clone_new(stage, owner, repo):
    assert owner.make(repo) and owner.save(repo, owner.weights(), "w.bin")
    git(folder := tempfile.mkdtemp(dir=stage.estate.folder), "clone", "-q", f"{owner.hub}/{repo}", ".")
    return folder


def commit_text(folder, path, text):
    with open(f"{folder}/{path}", "w") as file:
        file.write(text)
    git(folder, "add", path)
    git(folder, "commit", "-m", path)
    return git(folder, "rev-parse", "HEAD")


def pointer_to(file):
    return f"version https://git-lfs.github.com/spec/v1\noid sha256:{file.etag}\nsize {len(file.data)}\n"


def plant_history(stage, owner):
    """Gives the questions to ask: a repository, a URL, and what to keep of the answer."""
    for repo in ("ada/tagged", "ada/untagged"):
        folder = clone_new(stage, owner, repo)
        git(folder, "tag", "-a", "v1", "-m", "A release")
        git(folder, "push", "origin", "v1")

    folder = clone_new(stage, owner, "ada/history")
    git(folder, "checkout", "-b", "topic")
    side = commit_text(folder, "topic.txt", owner.unique())
    git(folder, "checkout", "main")
    commits = [commit_text(folder, "step.txt", str(step)) for step in range(30)]
    git(folder, "merge", "--no-ff", "topic")
    git(folder, "push", "origin", "main")
    steps = [commit[:4] for commit in commits if commit[:4].isdigit()]  # names that somebody may well give a branch

    folder = clone_new(stage, owner, "ada/trunk")
    bare = max(glob.glob(f"{stage.estate.folder}/legacy/**/*.git", recursive=True), key=lambda path: int(os.path.basename(path)[:-4]))
    commit_text(folder, "trunk.txt", owner.unique())
    git(folder, "push", "origin", "HEAD:refs/heads/trunk")
    git(bare, "symbolic-ref", "HEAD", "refs/heads/trunk")

    def head(body):
        return json.loads(body)["sha"]
    def ids(body):
        return sorted(commit["id"] for commit in json.loads(body))
    def ref_names(body):
        return sorted(ref["name"] for kind in ("branches", "tags") for ref in json.loads(body)[kind])
    asked = {"ada/tagged": [("/revision/v1", head), ("/refs", ref_names), ("/commits/v1", ids)],
             "ada/untagged": [("/revision/v1", head), ("/revision/main", head)],
             "ada/trunk": [("", head), ("/revision/main", head), ("/revision/trunk", head)],
             "ada/history": [("/commits/main", ids), *((f"/revision/{rev}", head) for rev in ["main", side, side[:7], *(c[:8] for c in commits[::4]), *steps])]}
    return [(repo, f"/api/models/{repo}{route}", pick) for repo, routes in asked.items() for route, pick in routes]


def plant_obstacles(stage, owner):
    assert owner.make("ada/gated", private=False) and owner.save("ada/gated", owner.weights())
    git(clone_new(stage, owner, "ada/hexadecimal"), "push", "origin", "HEAD:refs/heads/" + "a" * 40)
    folder = clone_new(stage, owner, "ada/hollow")
    commit_text(folder, "hollow.bin", pointer_to(owner.weights()))
    git(folder, "push", "origin", "main")


def save_odd_files(owner):
    """Each in a repository of its own, so that one that never switches hides no other. The last two may be refused, and none may get a wrong answer."""
    for number, path in enumerate(ODD_PATHS):
        if owner.make(repo := f"ada/path-{number}"):
            owner.save(repo, owner.text(), path)
    with owner.noting(tolerated=FAIR):
        if owner.make(repo := "ada/pointer") and owner.save(repo, weights := owner.weights()):
            save_as_advised(owner, repo, "data.csv", pointer_to(weights))
        if owner.make(repo := "ada/folder") and owner.save(repo, owner.text(), "data/kept.txt", by_branch=True):
            owner.save(repo, owner.text(), "data")


def save_as_advised(owner, repo, path, text):
    """Inline or as a large file, as `preupload` says."""
    request = {"files": [{"path": path, "size": len(text), "sample": base64.b64encode(text.encode()).decode()}]}
    if (answer := owner.attempt(repo, "POST", f"/api/models/{repo}/preupload/main", request)).status == 200:
        is_large = json.loads(answer.body)["files"][0]["uploadMode"] == "lfs"
        owner.save(repo, owner.file(text, "large") if is_large else owner.file(text), path)


def ask(owner, moment, questions):
    for repo, url, pick in questions:
        owner.compare(moment, repo, url, pick)
