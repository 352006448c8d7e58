"""One object rots or is lost, and on the cluster one bit flips in one etcd member (P1, P13, P37, P38)."""
import http.client
import itertools
import re
from urllib.parse import urlsplit

from disks import LARGE, etcd_members, flip_bits, harm, leads, save_large


def play(stage):
    stage.open()
    owner = stage.owner("victim", "P38")
    with owner.at_hub():
        assert owner.make("ada/tuned") and owner.save("ada/tuned", owner.file("ada/rot-import", 1, LARGE))
    stage.must("P27", "migrate", "start", *(f"--repository=models/{repo}" for repo in stage.plan.shelves()))
    stage.must("P27", "migrate", "wait", "--timeout", "80s")
    damage_objects(stage, owner)
    if not stage.estate.embedded:
        damage_a_member(stage, stage.owner("witness", "P13"))
    stage.close()


def damage_objects(stage, owner):
    """After each kind of harm, the next thing is a read, an upload of the same file or of a relative, or the import of a relative."""
    cases, files = [*itertools.product(["rot", "lose"], ["read", "same", "relative"]), ("rot", "import")], {}
    for how, then in cases:
        assert owner.make(repo := f"ada/{how}-{then}")
        files[repo], key = save_large(stage, owner, repo, family=repo)
        harm(stage, how, key, owner.holders[repo], family=repo)
    stage.restart(stage.estate.nodes)
    for repo, file in files.items():
        if repo.endswith(("same", "relative")):
            with owner.noting(tolerated=[503]):
                owner.save(repo, file if repo.endswith("same") else owner.file(repo, 1, LARGE))
    stage.migrate()
    stage.restart(stage.estate.nodes)
    owner.read_all()

    stage.must("P37", "check", "--read-data", expect=6, mentions=[repo for repo in files if repo.endswith("read")])
    for repo in owner.holders:
        for file in owner.files_of(repo):
            owner.upload(repo, file)
    stage.collect("--grace", "0s")
    stage.must("P37", "check", "--read-data")
    stage.restart(stage.estate.nodes)
    owner.read_all(last=True)


def damage_a_member(stage, owner):
    """The bit is in the key of a file's root, in a leader. The members are then restarted one at a time, as for an upgrade."""
    estate, members = stage.estate, etcd_members(stage.estate)
    assert owner.make("ada/witness") and owner.save("ada/witness", file := owner.weights())
    stage.together(age, [url for _, url in members.values()] * 4)
    for damaged, (group, url) in members.items():
        with open(database := f"{estate.cluster}/{damaged}/etcd/member/snap/db", "rb") as disk:
            places = [found.start() + 1 for found in re.finditer(b"root/.{16}" + re.escape(bytes.fromhex(file.etag)), disk.read(), re.S)]
        if places and leads(url):
            break
    assert places, "no leader has the file's root"
    with stage.faults.fault("flipped-bit", damaged):
        flip_bits(database, places)
    stage.restart([member for member in members if members[member][0] == group and member != damaged] + [damaged])
    stage.restart(estate.nodes)
    owner.read_all()
    stage.faults.strike("empty-disk", damaged, 0)  # as the runbook says
    stage.restart(estate.nodes)
    stage.collect("--grace", "0s")
    owner.read_all(last=True)


def age(url, writes=900):
    """Together these make etcd take a snapshot, so that a member that restarts does not mend itself from its log."""
    connection = http.client.HTTPConnection(urlsplit(url).netloc)
    for _ in range(writes):
        connection.request("POST", "/v3/kv/deleterange", b'{"key": "bmV2ZXI="}')
        connection.getresponse().read()
