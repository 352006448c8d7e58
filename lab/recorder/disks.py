"""Reaches behind the nodes' backs: into the cell's objects, and into the disks of the metadata."""
import glob
import os
import re
import shutil
import subprocess

from estate import Stuck
from wire import now, send

LARGE = 2_500_000  # so that the pack of such a file is larger than any other in a short act


class Cell:
    """The embedded store's folder of objects, or the cluster's bucket."""

    def __init__(self, estate):
        self.folder = estate.embedded and f"{estate.store[1]}/objects"
        self.bucket = None if estate.embedded else estate.settings()["cells"][0]

    def s3(self, method, target, body=None):
        cell = self.bucket
        endpoint = re.search(r"http://[\d.]+:\d+", str(cell["endpoint"]))[0]
        signed = ["--aws-sigv4", "aws:amz:us-east-1:s3", "-Hx-amz-content-sha256:UNSIGNED-PAYLOAD", "--user", f"{cell['access_key_id']}:{cell['secret_access_key']}"]
        upload = ["-HContent-Type:application/octet-stream", "--data-binary", "@-"] * bool(body)
        return subprocess.run(["curl", "-fsS", "--noproxy", "*", "-X", method, *signed, *upload, f"{endpoint}/{cell['bucket']}{target}"], input=body, capture_output=True, check=True).stdout

    def large_objects(self):
        if self.folder:
            listing = subprocess.run(["find", self.folder, "-type", "f", "-size", f"+{LARGE // 2}c"], capture_output=True, text=True).stdout
            return set(listing.splitlines())
        found, marker = set(), ""
        while page := re.findall(r"<Key>(.*?)</Key>.*?<Size>(\d+)</Size>", self.s3("GET", f"?marker={marker.replace('/', '%2F')}").decode()):
            found |= {key for key, size in page if int(size) > LARGE // 2}
            marker = page[-1][0]
        return found

    def lose(self, key):
        os.remove(key) if self.folder else self.s3("DELETE", f"/{key}")

    def rot(self, key):
        if self.folder:
            return flip_bits(key, [os.path.getsize(key) // 2])
        data = bytearray(self.s3("GET", f"/{key}"))
        data[len(data) // 2] ^= 1
        self.s3("PUT", f"/{key}", bytes(data))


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
    how(Cell(stage.estate), key)
    stage.record.add(op="damage", how=how.__name__, key=key, identity=identity, family=family, t1=now())


# The metadata.

def etcd_members(estate):
    """Each member's name, with the number of its group and its address."""
    places = [(number, url) for number, group in enumerate(estate.settings()["etcd"]["groups"]) for url in group]
    return dict(zip(estate.named("etcd"), places))


def leads(url):
    return b"\netcd_server_is_leader 1" in send("GET", url + "/metrics").body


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
    stop_metadata(estate)
    for file in sqlite_files(estate):
        os.remove(file)
    for member in estate.named("etcd"):
        estate.empty_disk(member)
        subprocess.run([estate.tessera, "etcd", "create", "--data", f"{estate.cluster}/{member}"], check=True, capture_output=True)
    start_metadata(stage)


def restore(stage, backup, promise="P39"):
    """Follows docs/backup.md. If files are called lost, that is a breach, but the others can still be judged."""
    store = stage.estate.store
    stage.stop_nodes()
    empty_metadata(stage)
    done = stage.must(promise, "backup", "restore", backup, *store)
    if code := re.search(r"--give-up (\w+)", done["error"]):
        done = stage.must(promise, "backup", "restore", backup, *store, "--give-up", code[1])
    if not done["exit"]:
        stage.start_nodes()
        stage.must(promise, "backup", "release", *store)
    return not done["exit"]
