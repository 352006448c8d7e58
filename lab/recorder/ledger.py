"""Judges what a short act did. It keeps, for each repository, commit and file, whether that may be there and whether it may be gone."""
import collections
import json

from histories import judge_clones
from judge import Judge, digest_of, may_have_acted, ok, only_doubts, refused, size_of
from keys import Keys

THERE, GONE = "there", "gone"

# What each act must have done for its verdict to mean anything, besides the load beside it.
LEAST = {"names": {"acknowledged rename": 30, "acknowledged purge": 10, "P34 answers compared": 30, "P5 saved files read": 100},
         "guards": {**{f"{promise} forbidden requests judged": 3 for promise in ("P130", "P132", "P133")}, "P131 amounts judged": 3, "P134 amounts judged": 6,
                    "P135 runs of migrate verify judged": 3, "P136 saved files read": 2},
         "disasters": {"P137 amounts judged": 1, "P138 saved files read": 30},
         "oddities": {"P34 answers compared": 30, "P33 repositories that were blocked and named": 2, "P1 saved files read": 10},
         "lies": {"P32 lies told": 10, "P32 saved files read": 30},
         "rights": {"P45 forbidden requests judged": 10},
         "damage": {"P38 objects damaged": 6, "P38 saved files read": 10},
         "cuts": {"P12 saved files read": 10},
         "restores": {"P39 restores": 3, "acknowledged purge": 10, "acknowledged delete": 3, "P39 saved files read": 100},
         "mistakes": {"P39 restores": 1, "P41 saved files read": 10, "P40 saved files read": 10},
         "full": {"refusals that were fair": 3, "P42 saved files read": 10},
         "attacks": {"P47 forbidden requests judged": 10, "P48 modes of secrets": 1},
         "rescues": {"P32 runs of migrate salvage judged": 4, "P32 saved files read": 30, "P43 forbidden requests judged": 12},
         "power": {"P53 disks that dropped an unsynced file": 7, "P53 saved files read": 100},
         "clones": {"P40 runs of backup judged": 6, "P40 runs of serve judged": 1, "P40 saved files read": 20, "refusals that were fair": 18},
         "memory": {"P47 peaks of memory judged": 1, "P47 saved files read": 20},
         "upgrade": {"P53 saved files read": 30},
         "mixed": {"P53 saved files read": 100, "P53 runs of gc run judged": 6, "acknowledged purge": 6},
         "markers": {"P38 amounts judged": 12, "P39 restores": 3, "P38 saved files read": 30},
         "copies": {"P28 amounts judged": 3, "P28 saved files read": 3},
         "rejoins": {"P53 disks that dropped an unsynced file": 12, "P13 saved files read": 100},
         "refusals": {"P24 forbidden requests judged": 25, "P24 answers compared": 75, "P50 runs of push judged": 4, "P50 amounts judged": 3},
         "members": {"P54 operations on keys": 3000, "P54 bodies of keys compared": 200},
         "readings": {"P55 pulls that ended well": 200, "P55 bodies that the hub spoilt": 10, "P55 pulls of spoilt files that failed": 10, "P55 saved files read": 30},
         "newcomers": {"P56 forbidden requests judged": 200, "P56 saved files read": 50},
         "buckets": {"P57 operations on keys": 1000, "P57 bodies of keys compared": 100, "P57 uploads in parts": 5, "P57 copies": 10, "P57 conditions that failed": 10,
                     "P58 answers for one commit id compared": 50},
         "pushes": {"acknowledged rename": 5, "P59 operations on keys": 500, "P59 amounts judged": 2, "P59 saved files read": 50, "P124 amounts judged": 16,
                    "P125 saved files read": 20},
         "teams": {"P126 operations on keys": 300, "P126 clones judged": 10, "P126 saved files read": 40, "P57 conditions that failed": 5, "P125 runs of export judged": 1,
                   "P127 forbidden requests judged": 10},
         "takeover": {"P60 operations on keys": 3000, "P60 bodies of keys compared": 300, "P57 uploads in parts": 5, "P57 copies": 10, "P60 runs of migrate verify judged": 1,
                      "P5 acknowledged commits found in the last log": 0, "P3 reads of a branch": 0},  # a store that takes over a bucket has no legacy hub to load
         "cells": {"P61 saved files read": 300, "P61 amounts judged": 2, "P61 runs of cell retire judged": 3},
         "crowds": {"P62 pulls that ended well": 160, "P62 amounts judged": 1, "acknowledged purge": 5},
         "parts": {"P63 saved files read": 60, "P63 forbidden requests judged": 5},
         "resumes": {"P64 saved files read": 20, "P64 amounts judged": 9},
         "prunes": {"P65 saved files read": 200, "P65 amounts judged": 1},
         "undeletes": {"P66 saved files read": 100, "P20 removed files refused": 20, "P66 amounts judged": 3},
         "renames": {"acknowledged rename": 20, "P67 saved files read": 200, "P67 forbidden requests judged": 20},
         "regroups": {"P68 saved files read": 2000, "P20 removed files refused": 50, "P68 amounts judged": 1, "P39 restores": 1},
         "addresses": {"P69 saved files read": 1000, "P20 removed files refused": 20},
         "splits": {"P70 saved files read": 300, "P70 forbidden requests judged": 20, "P39 restores": 2},
         "losses": {"P119 saved files read": 300, "P119 amounts judged": 4, "P123 runs of disks drain judged": 1},
         "impostors": {"P120 saved files read": 300, "P120 amounts judged": 6},
         "absentees": {"P121 saved files read": 300, "P121 amounts judged": 4, "P20 removed files refused": 10},
         "locks": {"P122 saved files read": 100, "P122 amounts judged": 8, "P122 runs of disk serve judged": 2},
         "shortages": {"P123 saved files read": 30, "P123 amounts judged": 3, "refusals that were fair": 3},
         "zones": {"P128 saved files read": 300, "P128 amounts judged": 4, "P122 amounts judged": 1},
         "keepers": {"P129 pulls that ended well": 300, "P129 amounts judged": 1, "acknowledged purge": 3},
         "space": {"P36 amounts judged": 4, "P36 saved files read": 10}}


def effects(e):
    """What a write changes if it acts: pairs of a thing, and its new state."""
    op, identity = e["op"], e.get("identity")
    if op in ("create", "delete"):
        return [((identity, None), THERE if op == "create" else GONE)]
    if op in ("put", "purge") or (op == "offer" and e.get("has")):
        return [((identity, e["etag"]), GONE if op == "purge" else THERE)]
    if op == "commit":
        inline = [etag for etag in e["changes"].values() if len(etag or "") == 40]
        return [((identity, thing), THERE) for thing in inline + [e.get("commit", "unanswered")]]
    return []


class Ledger(Judge):
    def checks(self):
        return self.presence, self.contents, self.pulls, Keys(self).judge, lambda: judge_clones(self), self.answers, self.attempts, self.commands, self.outcomes, self.modes, self.memory, self.amounts, self.tolerances, self.failures

    def faults_during(self, e):
        """A full disk excuses the load beside the act, and nothing of the act's own."""
        return [f for f in super().faults_during(e) if f["kind"] != "full-disk"]

    # P1, P5, P20, P21, P32, P39 to P42: a file is served exactly when it, its commit and its repository are there.

    def presence(self):
        states, late = collections.defaultdict(lambda: {GONE}), collections.defaultdict(set)  # `late` is what an unanswered write may yet do
        writes = [e for e in self.requests if effects(e) and may_have_acted(e)]
        backups = [e for e in self.by_op["command"] if e["words"][:2] == ["backup", "create"] and not e["exit"] and "forbidden" not in e]
        restores = [e for e in self.by_op["command"] if e["words"][:2] == ["backup", "restore"] and not e["exit"]]
        moments = [(e["t0"], e) for e in backups] + [(e["t1"], e) for e in writes + restores + self.by_op["read"]]
        for _, e in sorted(moments, key=lambda moment: moment[0]):
            if e["op"] == "read":
                self.judge_read(e, states, late)
            elif e in backups:
                backup, copied = e, {thing: set(state) for thing, state in states.items()}
            elif e in restores:
                self.counts["P39 restores"] += 1
                states.clear()
                states.update(restored(copied, backup, [w for w in writes if backup["t0"] < w["t1"] < e["t0"]], e["words"]))
            else:
                for thing, state in effects(e):
                    if ok(e):
                        states[thing] = {state}
                    else:
                        late[thing].add(state)

    def judge_read(self, e, states, late):
        things = [(e["identity"], thing) for thing in (None, e["etag"], *filter(None, [e["commit"]]))]
        if ok(e):
            self.counts[f"{e['promise']} saved files read"] += e["whole"]
            if gone := [thing for thing in things if THERE not in states[thing] | late[thing]]:
                self.breach("P20" if gone[0][1] else "P21", e, "this was served, though it had been removed")
            else:
                states.update({thing: {THERE} for thing in things})
        elif e["status"] == 404:
            self.allow(e)
            self.counts["P20 removed files refused"] += (may_be_gone := any(GONE in states[thing] | late[thing] for thing in things))
            if not may_be_gone:
                self.breach(e["promise"], e, "this file was acknowledged, nobody has removed it, and it is gone")

    # P1, P38: whatever bytes came are the right ones. Damage excuses an error, until that file is uploaded again.

    def contents(self):
        recipes = {e["etag"]: tuple(e["recipe"]) for e in self.by_op["content"]}
        uploads = [e for e in self.ops("put", "offer") if ok(e) and effects(e)]
        self.counts["P38 objects damaged"] = len(self.by_op["damage"])
        for e in self.by_op["read"]:
            recipe = recipes[e["etag"]]
            if ok(e) and (e["digest"] != digest_of(recipe, 0, e["length"]) or (e["whole"] and e["length"] != size_of(recipe))):
                self.breach(e["promise"], e, "these are not the bytes that were saved")
            elif e["status"] != 404 and not e.get("whole") and (harm := next((d for d in self.by_op["damage"] if d["t1"] < e["t1"] and d["family"] == recipe[0]), None)):
                self.allow(e)
                healed = any(harm["t1"] < u["t0"] and u["t1"] < e["t0"] and effects(u) == [((e["identity"], e["etag"]), THERE)] for u in uploads)
                if e["identity"] == harm["identity"] and not healed:
                    self.counts["P38 reads of a damaged file that gave an error"] += 1
                elif not self.faults_during(e):
                    self.breach("P38", e, "this file was acknowledged or imported after the damage, and cannot be read")

    # P55: a pull that ends well has the right bytes. One of a file that the hub spoils may fail, and only such a one may begin with wrong bytes.

    def pulls(self):
        recipes = {e["etag"]: tuple(e["recipe"]) for e in self.by_op["content"]}
        self.counts["P55 bodies that the hub spoilt"] = len(self.by_op["spoilt"])
        for e in self.by_op["pull"]:
            ended_well = ok(e) and e["whole"]
            self.counts[f"{e['promise']} pulls that ended well"] += ended_well
            if e["is_spoilt"] and not ended_well and not refused(e):
                self.allow(e)
                self.counts["P55 pulls of spoilt files that failed"] += 1
            elif ok(e) and (e["digest"] != digest_of(recipes[e["etag"]], e["first"], e["length"]) or ended_well and e["length"] != e["asked"]):
                self.breach(e["promise"], e, "these are not the file's bytes")

    # P17, P34: a gateway answers as the legacy hub does, before the switch and after it. P24: a refusal changes no answer.

    def answers(self):
        first = {}
        for e in self.by_op["answer"]:
            if "value" in e:
                self.allow(e)
                earlier = first.setdefault(e["question"], e)
                promise = e.get("kept_by", "P34")
                self.counts[f"{promise} answers compared"] += earlier is not e
                if e["value"] != earlier["value"]:
                    self.breach(promise, e, f"the answer {e['moment']} is not the one {earlier['moment']} (line {earlier['line']})")

    # P43, P45, P47: what is forbidden is refused.

    def attempts(self):
        for e in self.by_op["attempt"]:
            if e["forbidden"]:
                self.counts[f"{e['promise']} forbidden requests judged"] += 1
                self.must_be_refused(e["promise"], e, "forbidden requests", f"this was accepted, though {e['forbidden']}")

    # The operator's commands, and where the migration has left each repository.

    def commands(self):
        for e in self.by_op["command"]:
            if "doubts_break" in e and only_doubts(e["error"]) and not self.has_cause_to_doubt(e):
                self.breach(e["doubts_break"], e, "the restore is in doubt about a removal, though every write there was answered")
            if "promise" not in e:
                continue
            name, said = " ".join(word for word in e["words"][:2] if word.isalpha()), json.dumps(e["result"]) + e["error"]
            self.counts[f"{e['promise']} runs of {name} judged"] += 1
            if "forbidden" in e and not e["exit"]:
                self.breach(e["promise"], e, f"`{name}` succeeds, though {e['forbidden']}")
            elif e.get("expect") is not None and e["exit"] != e["expect"]:
                self.breach(e["promise"], e, f"`{name}` exits with {e['exit']}, and not with {e['expect']}")
            elif missing := [text for text in e.get("mentions", []) if text not in said]:
                self.breach(e["promise"], e, f"`{name}` does not say {missing}")

    def outcomes(self):
        for e in self.by_op["outcome"]:
            switched, reason = e["result"].get("stage") == "switched", e["blocked_by"]
            if not reason and not switched:
                self.breach("P27", e, f"this repository does not switch ({e['repo']})")
            elif reason and (switched or reason not in json.dumps(e["result"])):
                self.breach("P33", e, f"this repository is not held back for `{reason}`")
            else:
                self.counts["P33 repositories that were blocked and named" if reason else "P27 repositories that switched"] += 1

    def modes(self):
        for e in self.by_op["mode"]:
            self.counts["P48 modes of secrets"] += 1
            if e["mode"] & 0o077:
                self.breach("P48", e, "others can read this secret")

    def memory(self):
        for e in self.by_op["memory"]:
            self.counts["P47 peaks of memory judged"] += 1
            if e["peak"] > e["allowed"]:
                self.breach("P47", e, "the node held more memory than its settings allow")

    def amounts(self):
        for e in self.by_op["amount"]:
            self.counts[f"{e['promise']} amounts judged"] += 1
            if not e["least"] <= e["found"] <= e["most"]:
                self.breach(e["promise"], e, f"{e['what']} is out of bounds")

    def tolerances(self):
        self.counts["P53 disks that dropped an unsynced file"] = sum(e["dropped"] for e in self.by_op["power"])
        self.counts["P32 lies told"] = len(self.by_op["lie"])
        for e in self.requests:
            self.counts[f"acknowledged {e['op']}"] += ok(e) and e["op"] in ("rename", "purge", "delete")
            self.judge_put_off(e)
            if e["status"] in e.get("tolerated", ()) and e.get("tolerated_code") in (None, e.get("code")):
                if e.get("known"):
                    self.known_breach(e["promise"], e, e["known"])
                else:
                    self.allow(e)
                    self.counts["refusals that were fair"] += 1

    def shortfalls(self, counts_of_load):
        counts = self.counts + counts_of_load + collections.Counter({"faults": len(self.by_op["fault"]), "the act's end": len(self.by_op["curtain"])})
        least = {"the act's end": 1, "faults": 1, "P5 acknowledged commits found in the last log": 10, "P3 reads of a branch": 50, **LEAST.get(self.run.get("name"), {})}
        return [f"{name}: {counts[name]}, of at least {number}" for name, number in least.items() if counts[name] < number]


def restored(copied, backup, writes_since, words):
    """A write that overlapped the backup may be in it. What was purged or deleted since is gone if that was acknowledged,
    unless something may have undone it, or the operator has asked for it back."""
    states = collections.defaultdict(lambda: {GONE}, {thing: set(state) for thing, state in copied.items()})
    for write in writes_since:
        for thing, state in effects(write):
            if state == GONE or write["t0"] < backup["t1"]:
                states[thing].add(state)
            if write["op"] == "delete":
                for other in [other for other in states if other[0] == write["identity"]]:
                    states[other].add(GONE)
    for write in writes_since:
        if write["op"] in ("purge", "delete") and ok(write) and write["repo"] not in words:
            for thing, _ in effects(write):
                if not any((thing, THERE) in effects(w) and (w["t1"] > write["t0"] or not ok(w)) for w in writes_since):
                    states[thing] = {GONE}
    return states
