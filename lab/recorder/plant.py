"""Shows that the judge can fail: each plant falsifies one answer in a copy of the record, and the judge must then name its promise."""
import collections
import math

from content import digest
from judge import SLACK, Judge, kind, ok
from ledger import THERE, Ledger, effects


def find(entries, op, test=lambda e: True, phase="load"):
    return next(e for e in reversed(entries) if e["op"] == op and e["phase"] == phase and test(e))


def on_main(e):
    return ok(e) and e["rev"] == "main" and kind(e["repo"]) == "shelf"


def stale_read(entries):
    late = find(entries, "revision", lambda e: on_main(e) and "direct" not in e and any(
        c["op"] == "commit" and c["phase"] == "load" and on_main(c) and c["repo"] == e["repo"] and c["t1"] < e["t0"] for c in entries))
    early = find(entries, "commit", lambda e: e["repo"] == late["repo"], "seed")
    return late, dict(commit=early["commit"], files=early["changes"])


def mixed_listing(entries):
    tree = find(entries, "tree", on_main)
    return tree, dict(files={**tree["files"], "a.bin": tree["files"]["b.bin"]})


def lost_commit(entries):
    return find(entries, "commit", lambda e: e["status"] == 412), dict(status=200, commit="0" * 40)


def refused_commit_applied(entries):
    return find(entries, "commit", lambda e: on_main(e) and "tool" not in e and not e["parent"]), dict(status=400)


def wrong_range(entries):
    e = find(entries, "download", lambda e: ok(e) and e["asked"] and e["whole"] and e["parts"][0][0] and e["parts"][0][3] > 9)
    return e, dict(parts=[[first - 1, last - 1, *rest] for first, last, *rest in e["parts"]])


def lost_file(entries):
    return find(entries, "locate", lambda e: e.get("has") and kind(e["repo"]) == "long", "end"), dict(has=False)


def purged_file_back(entries):
    purged = {e["etag"] for e in entries if e["op"] == "purge" and ok(e)} & {e["etag"] for e in entries if e["op"] == "put" and ok(e)}
    purged -= {e["etag"] for e in entries if e["op"] == "give"}  # another repository may well have those
    return find(entries, "locate", lambda e: kind(e["repo"]) == "churn" and e["etag"] in purged, "end"), dict(has=True)


def joined_download(entries):
    e = find(entries, "fetch", lambda e: ok(e) and e.get("resumed"))
    return e, dict(files=dict.fromkeys(e["files"], "0" * 64))


def ref_jumps(entries):
    other = find(entries, "commit", lambda e: kind(e["repo"]) == "long", "seed")
    return find(entries, "resolve", lambda e: ok(e) and e["rev"] == "v1"), dict(commit=other["commit"])


def owner_turned_away(entries):
    return find(entries, "commit", lambda e: e["status"] == 404 and kind(e["repo"]) == "phoenix"), dict(status=403, code=None)


def stranger_let_in(entries):
    return find(entries, "intrusion"), dict(status=200)


def silence_without_fault(entries):
    return find(entries, "download", ok, "end"), dict(status=503)


def restore_forgets(entries):
    seeded = {e["etag"] for e in entries if e["op"] == "put" and e["phase"] == "seed"}
    return find(entries, "locate", lambda e: e["etag"] in seeded and kind(e["repo"]) == "shelf", "restored"), dict(has=False)


def needless_waiver(entries):
    """A repository that nobody has deleted is waived as if the backup had missed that."""
    shelf = find(entries, "commit", lambda e: kind(e["repo"]) == "shelf", "seed")["repo"]
    return find(entries, "look", phase="restored"), dict(op="waive", words=["migrate", "waive", f"models/{shelf}", "denied"])


PLANTS = {stale_read: "P3", mixed_listing: "P18", lost_commit: "P5", refused_commit_applied: "P15", wrong_range: "P7", lost_file: "P1", purged_file_back: "P20",
          joined_download: "P4", ref_jumps: "P19", owner_turned_away: "P22", stranger_let_in: "P43", silence_without_fault: "P52", restore_forgets: "P39",
          needless_waiver: "P39"}


def missed_plants(entries):
    """How many there are, and those that could not be planted or were not caught."""
    falsified, lines = list(entries), {}
    for plant in PLANTS:
        try:
            entry, change = plant(entries)
        except StopIteration:
            continue
        falsified[entry["line"] - 1], lines[plant] = {**entry, **change}, entry["line"]
    caught = {(promise, entry["line"]) for promise, _, entry in Judge(falsified).broken}
    return len(PLANTS), [plant.__name__ for plant, promise in PLANTS.items() if (promise, lines.get(plant)) not in caught]


# An act fails if its record has no answer that one of these could falsify.
NEEDED = {"guards": [*(f"a request that {promise} forbids passes" for promise in ("P130", "P132", "P133", "P135")), "an amount of P131 is wrong", "an amount of P134 is wrong",
                     "a command that P135 forbids succeeds", "a command that P136 forbids succeeds"],
          "disasters": ["an amount of P137 is wrong", "a file vanishes"],
          "losses": ["a struck disk fails a read", "an amount of P119 is wrong", "a drain fails"],
          "impostors": ["a struck disk fails a read", "an amount of P120 is wrong"],
          "absentees": ["a disk brings a purged file back", "an amount of P121 is wrong"],
          "locks": ["a disk server starts without a key", "an amount of P122 is wrong"],
          "shortages": ["a file vanishes", "an amount of P123 is wrong"],
          "zones": ["a struck disk fails a read", "an amount of P122 is wrong", "an amount of P128 is wrong"],
          "keepers": ["a keeper's byte is wrong", "a struck keeper fails a pull elsewhere", "an amount of P129 is wrong"],
          "pushes": ["a mirror lacks a branch", "an amount of P124 is wrong", "an export lacks a file"],
          "teams": ["git shows a ref's first value", "a clone lacks a commit", "a clone has a wrong file", "an export lacks a commit", "git pushes what is forbidden"]}


def missed_plants_in_act(entries):
    """The same for the ledger. An act is given those plants for which it has an answer to falsify."""
    # The oldest file that nobody tried to remove is the one whose loss nothing can excuse.
    removed = {(e["identity"], e.get("etag")) for e in entries if e["op"] in ("purge", "delete")}
    kept = {e["commit"] for e in entries if e["op"] == "read" and ok(e) and e.get("last") and not removed & {(e["identity"], None), (e["identity"], e["etag"])}}
    oldest = next((e["commit"] for e in entries if e["op"] == "commit" and ok(e) and e["commit"] in kept), "none")
    written = collections.Counter(e["value"] for e in entries if e["op"] == "key-write")
    read_keys = {e["key"] for e in entries if e["op"] == "key-read" and ok(e)} & {e["key"] for e in entries if e["op"] == "key-write" and not e["value"]}
    first_key = next((e for e in entries if e["op"] == "key-write" and ok(e) and written[e["value"]] == 1 and "/own-" not in e["key"] and e["key"] in read_keys), {})
    shown = {(e["commit"], e["key"]) for e in entries if e["op"] == "key-resolve" and ok(e) and e["rev"] == "main"}
    restores = [e for e in entries if e["op"] == "command" and e["words"][:2] == ["backup", "restore"] and not e["exit"]]
    backups = [e for e in entries if e["op"] == "command" and e["words"][:2] == ["backup", "create"] and not e["exit"]]
    since = backups[-1]["t1"] if backups and restores and backups[-1]["t1"] < restores[-1]["t0"] else math.inf
    repeated = {(e["identity"], e["etag"]) for e in entries if e["op"] == "purge" and ok(e) and since < e["t0"] < restores[-1]["t0"]} if since < math.inf else set()
    repeated -= {thing for e in entries if e.get("t1", 0) > since for thing, state in effects(e) if state == THERE}
    faults = [e for e in entries if e["op"] == "fault"]
    run = next((e for e in entries if e["op"] == "run"), {})
    def struck_during(e):
        return [f["target"] for f in faults if f["t0"] - SLACK < e["t1"] and e["t0"] < f["t1"] + SLACK]
    def only_disks_struck(e):
        return struck_during(e) and all(target.startswith("disk") for target in struck_during(e))
    def only_other_nodes_struck(e):
        return struck_during(e) and all(target in run["nodes"] and run["nodes"][target] not in e["ports"] for target in struck_during(e))
    first_ref = next((e for e in entries if e["op"] == "key-write" and ok(e) and e["key"].endswith(" main")), {})
    first_listing = dict(found=[(first_ref.get("key"), first_ref.get("s3_etag"))])
    plants = {"a restore serves what was purged": ("read", lambda e: e["status"] == 404 and (e["identity"], e["etag"]) in repeated and e["t0"] > restores[-1]["t1"],
                                                  dict(status=200, whole=False, length=0, digest=digest(b""))),
              "a file vanishes": ("read", lambda e: ok(e) and e["commit"] == oldest, dict(status=404)),
              "a struck disk fails a read": ("read", lambda e: ok(e) and only_disks_struck(e), dict(status=503)),
              "a disk brings a purged file back": ("read", lambda e: e["status"] == 404 and e["who"] == "changer",
                                                  dict(status=200, whole=False, length=0, digest=digest(b""))),
              "a byte is wrong": ("read", lambda e: ok(e) and not e.get("last"), dict(digest="0" * 64)),
              "an answer changes": ("answer", lambda e: ok(e) and e["moment"].startswith("after"), dict(value="another")),
              "a forbidden request passes": ("attempt", lambda e: e["forbidden"] and not ok(e), dict(status=200)),
              "a pull ends well on wrong bytes": ("pull", lambda e: ok(e) and e["is_spoilt"], dict(whole=True, digest="0" * 64)),
              "a keeper's byte is wrong": ("pull", lambda e: ok(e) and e["promise"] == "P129", dict(digest="0" * 64)),
              "a struck keeper fails a pull elsewhere": ("pull", lambda e: ok(e) and e["promise"] == "P129" and only_other_nodes_struck(e), dict(status=503)),
              "a key's byte is wrong": ("key-read", lambda e: "digest" in e, dict(digest="0" * 64)),
              "a key goes back": ("key-read", lambda e: ok(e) and e["key"] == first_key.get("key"), dict(s3_etag=first_key.get("s3_etag"))),
              "a commit id changes its meaning": ("key-resolve", lambda e: ok(e) and e["rev"] != "main" and (e["commit"], e["key"]) in shown, dict(value="0" * 64)),
              "git shows a ref's first value": ("key-list", lambda e: ok(e) and e.get("tool") and first_ref.get("key") in e["watched"], first_listing),
              "a mirror lacks a branch": ("key-list", lambda e: ok(e) and any(key.endswith(" refs/heads/main") for key, _ in e["found"]),
                                          lambda e: dict(found=[it for it in e["found"] if not it[0].endswith(" refs/heads/main")])),
              "git pushes what is forbidden": ("attempt", lambda e: e["forbidden"] and not ok(e) and "push" in e.get("words", ()), dict(status=200)),
              "a drain fails": ("command", lambda e: e["words"][:2] == ["disks", "drain"] and e.get("expect") == e["exit"], dict(exit=1)),
              "a disk server starts without a key": ("command", lambda e: e["words"][:2] == ["disk", "serve"] and e.get("expect") == e["exit"], dict(exit=0)),
              "a clone lacks a commit": ("clone", ok, lambda e: dict(log=e["log"][:-1], files={path: it for path, it in e["files"].items() if path != e["log"][-1][1]})),
              "a clone has a wrong file": ("clone", ok, lambda e: dict(files={**e["files"], min(e["files"]): "0" * 64})),
              "an export lacks a commit": ("clone", lambda e: ok(e) and e["promise"] == "P125", lambda e: dict(log=e["log"][:-1])),
              "an export lacks a file": ("read", lambda e: ok(e) and e["promise"] == "P125", dict(status=404)),
              "a node swells": ("memory", lambda e: True, dict(peak=1 << 20)),
              **{f"an amount of {promise} is wrong": ("amount", lambda e, promise=promise: e["promise"] == promise, dict(found=-1))
                 for promise in {e["promise"] for e in entries if e["op"] == "amount"}},
              **{f"a request that {promise} forbids passes": ("attempt", lambda e, promise=promise: e["promise"] == promise and e["forbidden"] and not ok(e), dict(status=200))
                 for promise in {e["promise"] for e in entries if e["op"] == "attempt"}},
              **{f"a command that {promise} forbids succeeds": ("command", lambda e, promise=promise: e.get("promise") == promise and "forbidden" in e and e["exit"], dict(exit=0))
                 for promise in {e.get("promise") for e in entries if e["op"] == "command"}},
              "a command ends otherwise": ("command", lambda e: e.get("expect") == e["exit"], dict(exit=99))}
    planted, missed = set(), []
    for name, (op, test, change) in plants.items():
        if entry := next((e for e in reversed(entries) if e["op"] == op and test(e)), None):
            falsified = [{**e, **(change(e) if callable(change) else change)} if e is entry else e for e in entries]
            planted.add(name)
            missed += [name] * all(e["line"] != entry["line"] for _, _, e in Ledger(falsified).broken)
    needed = set(NEEDED.get(run.get("name"), ()))
    return len(planted | needed), missed + sorted(needed - planted)
