"""Reaches behind the nodes' backs: into the cell's objects, and into the disks of the metadata."""
import glob
import json
import os
import re
import shutil
import subprocess

from estate import Stuck
from judge import only_doubts
from programs import TOOLS
from wire import now, send

LARGE = 2_500_000  # so that the pack of such a file is larger than any other in a short act


class Cell:
    """The embedded store's folder of objects, or the cluster's bucket."""

    def __new__(cls, estate):
        return super().__new__(OwnDisks if estate.has_disks else cls)

    def __init__(self, estate):
        self.folder = estate.embedded and f"{estate.store[1]}/objects"
        self.bucket = None if estate.embedded else estate.settings()["cells"][0]
        self.ceph_settings = f"{estate.cluster}/run/cell-0.conf"

    def administer(self, *words):
        root = f"{TOOLS}/ceph/root"
        libraries = [folder for pattern in ("lib/*-linux-gnu", "usr/lib/*-linux-gnu", "usr/lib/*-linux-gnu/ceph", "usr/lib") for folder in glob.glob(f"{root}/{pattern}")]
        subprocess.run([f"{root}/usr/bin/radosgw-admin", *words], env={"CEPH_CONF": self.ceph_settings, "LD_LIBRARY_PATH": ":".join(libraries)}, check=True)

    def s3(self, method, target, body=None):
        cell = self.bucket
        endpoint = re.search(r"http://[\d.]+:\d+", str(cell["endpoint"]))[0]
        signed = ["--aws-sigv4", "aws:amz:us-east-1:s3", "-Hx-amz-content-sha256:UNSIGNED-PAYLOAD", "--user", f"{cell['access_key_id']}:{cell['secret_access_key']}"]
        upload = ["-HContent-Type:application/octet-stream", "--data-binary", "@-"] * (body is not None)
        return subprocess.run(["curl", "-fsS", "--noproxy", "*", "-X", method, *signed, *upload, f"{endpoint}/{cell['bucket']}{target}"], input=body, capture_output=True, check=True).stdout

    def sizes(self):
        if self.folder:
            listing = subprocess.run(["find", self.folder, "-type", "f", "-printf", r"%P %s\n"], capture_output=True, text=True).stdout
            return {key: int(size) for key, size in map(str.split, listing.splitlines())}
        found, marker = {}, ""
        while page := re.findall(r"<Key>(.*?)</Key>.*?<Size>(\d+)</Size>", self.s3("GET", f"?marker={marker.replace('/', '%2F')}").decode()):
            found |= {key: int(size) for key, size in page}
            marker = page[-1][0]
        return found

    def large_objects(self):
        return {key for key, size in self.sizes().items() if size > LARGE // 2}

    def lose(self, key):
        os.remove(f"{self.folder}/{key}") if self.folder else self.s3("DELETE", f"/{key}")

    def rewrite(self, key, change):
        if not self.folder:
            return self.s3("PUT", f"/{key}", change(self.s3("GET", f"/{key}")))
        rewrite(f"{self.folder}/{key}", change)

    def rot(self, key):
        self.rewrite(key, lambda data: flipped(data, len(data) // 2 * 8))


class OwnDisks(Cell):
    """The volumes on the cluster's own disks. A key is a file's path on each of its holders, and harm is done to all of its copies."""

    def __init__(self, estate):
        self.cluster, self.folder = estate.cluster, None

    def sizes(self):
        listing = subprocess.run(["find", *glob.glob(f"{self.cluster}/disk-*/volumes"), "-type", "f", "-printf", r"%P %s\n"], capture_output=True, text=True).stdout
        return {key: int(size) for key, size in map(str.split, listing.splitlines())}

    def copies_of(self, key):
        return sorted(glob.glob(f"{self.cluster}/disk-*/volumes/{key}"))

    def holders_of(self, key):
        return [os.path.relpath(path, self.cluster).partition("/")[0] for path in self.copies_of(key)]

    def versions_of(self, key):
        """The digest of each copy that differs."""
        return set(subprocess.run(["sha256sum", *self.copies_of(key)], stdin=subprocess.DEVNULL, capture_output=True, text=True).stdout.split()[::2])

    def lose(self, key):
        for path in self.copies_of(key):
            os.remove(path)

    def rewrite(self, key, change):
        for path in self.copies_of(key):
            rewrite(path, change)


def rewrite(path, change):
    with open(path, "r+b") as file:
        data = change(file.read())
        os.pwrite(file.fileno(), data, 0)
        file.truncate(len(data))


def flipped(data, bit):
    return data[:bit // 8] + bytes([data[bit // 8] ^ 1 << bit % 8]) + data[bit // 8 + 1:]


def flip_bits(path, places):
    with open(path, "r+b") as file:
        for place in places:
            os.pwrite(file.fileno(), bytes([os.pread(file.fileno(), 1, place)[0] ^ 1]), place)


def save_large(stage, owner, repo, family):
    """Saves the first file of a family. Gives it, and the key of its pack."""
    cell, file = Cell(stage.estate), owner.file(family, 0, LARGE)
    before = cell.large_objects()
    if not owner.save(repo, file):
        raise Stuck(f"{repo} took no large file")
    (key,) = cell.large_objects() - before
    return file, key


def harm(stage, how, key, identity, family):
    getattr(Cell(stage.estate), how)(key)
    stage.record.add(op="damage", how=how, key=key, identity=identity, family=family, t1=now())


# The metadata.

def etcd_members(estate):
    """Each member's name, with the number of its group and its address."""
    places = [(number, url) for number, group in enumerate(estate.settings()["etcd"]["groups"]) for url in group]
    return dict(zip(estate.named("etcd"), places))


def leads(url):
    return b"\netcd_server_is_leader 1" in send("GET", url + "/metrics").body


def set_full(url, full):
    """Raises or clears the alarm by which a group refuses writes at its quota."""
    member = json.loads(send("POST", url + "/v3/maintenance/status", b"{}").body)["header"]["member_id"]
    answer = send("POST", url + "/v3/maintenance/alarm", {"action": "ACTIVATE" if full else "DEACTIVATE", "memberID": member, "alarm": "NOSPACE"})
    assert answer.status == 200, answer


def sqlite_files(estate):
    return glob.glob(f"{estate.store[1]}/metadata.sqlite*")


def stop_metadata(estate):
    for member in estate.named("etcd"):
        estate.kill(member)


def start_metadata(stage):
    stage.together(stage.estate.start, stage.estate.named("etcd"))


def copy_metadata(stage, name):
    """The nodes are down, here and below."""
    estate = stage.estate
    stop_metadata(estate)
    os.mkdir(copy := f"{estate.folder}/{name}")
    subprocess.run(["cp", "-a", "--sparse=always", *(sqlite_files(estate) or [f"{estate.cluster}/{member}" for member in estate.named("etcd")]), copy], check=True)
    start_metadata(stage)


def put_back_metadata(stage, name):
    estate, copy = stage.estate, f"{stage.estate.folder}/{name}"
    stop_metadata(estate)
    for member in estate.named("etcd"):
        shutil.rmtree(f"{estate.cluster}/{member}")
        subprocess.run(["cp", "-a", f"{copy}/{member}", estate.cluster], check=True)
    if estate.embedded:  # into the same files, since a store knows when it has been moved
        for file in sqlite_files(estate):
            if os.path.basename(file) not in os.listdir(copy):
                os.remove(file)
        for file in os.listdir(copy):
            shutil.copyfile(f"{copy}/{file}", f"{estate.store[1]}/{file}")
    start_metadata(stage)


def empty_metadata(stage):
    estate = stage.estate
    for file in sqlite_files(estate):
        os.remove(file)
    empty_etcd(estate)
    start_metadata(stage)


def empty_etcd(estate):
    stop_metadata(estate)
    for member in estate.named("etcd"):
        estate.empty_disk(member)
        subprocess.run([estate.tessera, "etcd", "create", "--data", f"{estate.cluster}/{member}"], check=True, capture_output=True)


def restore(stage, backup, promise="P39", flags=()):
    """Follows docs/operate/backup.md. If files are called lost, that is a breach, but the others can still be judged."""
    store = stage.estate.store
    stage.stop_nodes()
    empty_metadata(stage)
    words = ["backup", "restore", backup, *store, *flags]
    if (done := stage.command(*words, doubts_break=promise))["exit"] and not only_doubts(done["error"]):
        done = stage.must(promise, *words)
    if code := re.search(r"--give-up (\w+)", done["error"]):
        done = stage.must(promise, *words, "--give-up", code[1])
    if not done["exit"]:
        stage.start_nodes()
        stage.must(promise, "backup", "release", *store)
    return not done["exit"]
