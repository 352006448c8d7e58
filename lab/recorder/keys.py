"""Judges what `s3.py` recorded: each key is a register, every body is its version's, and a commit id keeps its meaning."""

import collections
from typing import Any

from judge import digest_of, may_have_acted, ok, original, refused
from register import ANY, SOMETHING, AllBut, OrNone

Entry = dict[str, Any]
PROMISE_OF_ACT = {"members": "P54", "pushes": "P59", "teams": "P126", "takeover": "P60"}


class Keys:
    def __init__(self, ledger: Any):
        self.ledger, self.promise = ledger, PROMISE_OF_ACT.get(ledger.run.get("name"), "P57")
        self.writes = ledger.by_op["key-write"]
        self.values = {e["s3_etag"]: e["value"] for e in self.writes if e["value"]}
        self.heads: dict[str | None, list[Entry]] = collections.defaultdict(list)
        for e in ledger.by_op["key-resolve"]:
            self.heads[e.get("commit")] += [e] * (e["rev"] == "main")

    def judge(self) -> None:
        self.registers()
        self.bodies()
        self.commit_ids()
        for e in self.ledger.ops("key-write", "key-step"):
            if e.get("code") == "OperationAborted" and self.ledger.faults_during(e):
                self.ledger.allow(e)

    def value_of(self, s3_etag: str | None) -> str | None:
        return s3_etag and self.values.get(s3_etag, "bytes that nobody wrote")

    def is_judged_laxly(self, e: Entry) -> bool:
        """The old server judges conditions until the freeze, and may have been seen to ignore `If-Match` for an absent key."""
        if not (e.get("if_etag") and any(probe["status"] == 200 for probe in self.ledger.by_op["lax-probe"])):
            return False
        return not any(e["key"].startswith(it["prefix"]) and it["t1"] < e["t0"] for it in self.ledger.by_op["prefix-switched"])

    def is_current(self, e: Entry) -> bool:
        """Whether it asks for `main`, or for a commit id since which nobody has written its key."""
        if e["rev"] == "main":
            return True
        since = max(head["t0"] for head in self.heads[e["rev"]] if head["t1"] < e["t0"])
        writes = [w for w in self.writes if w["key"] == e["key"] and may_have_acted(w)]
        return not any(w["t0"] < e["t1"] and self.ledger.settled(w) > since for w in writes)

    def registers(self) -> None:
        ledger, steps = self.ledger, collections.defaultdict(list)
        for e in self.writes:
            need: Any = self.value_of(e.get("if_etag")) or (None if e.get("if_absent") else ANY)
            if may_have_acted(e):
                steps[e["key"]].append(ledger.step(e, OrNone(need) if self.is_judged_laxly(e) else need, e["value"]))
                ledger.counts["P57 uploads in parts"] += ok(e) and "parts" in e
                ledger.counts["P57 copies"] += ok(e) and "source" in e
            elif need != ANY and e["status"] == 412:
                steps[e["key"]].append(ledger.step(e, AllBut(need) if need else SOMETHING))
                ledger.counts["P57 conditions that failed"] += 1
            elif e.get("if_etag") and e.get("code") == "NoSuchKey":
                steps[e["key"]].append(ledger.step(e, None))
        for e in ledger.by_op["key-read"]:
            if ok(e) or e["status"] == 404 and e["code"] in (None, "NoSuchKey"):
                steps[e["key"]].append(ledger.step(e, self.value_of(e.get("s3_etag"))))
        for e in ledger.by_op["key-resolve"]:
            if "value" in e and self.is_current(e):
                steps[e["key"]].append(ledger.step(e, e["value"]))
        for e in filter(ok, ledger.by_op["key-list"]):
            found = dict(e["found"])
            if [key for key, _ in e["found"]] != sorted(found):
                ledger.breach(self.promise, e, "this listing is out of order, or has a key twice")
            for key in e["watched"]:
                steps[key].append(ledger.step(e, self.value_of(found.get(key))))
        ledger.registers(self.promise, "keys", steps)

    def bodies(self) -> None:
        """A download has only the collector's grace in which to end, once its key has been overwritten. These acts give it none."""
        ledger = self.ledger
        recipes = {e["etag"]: tuple(e["recipe"]) for e in ledger.by_op["content"]}
        reads = [e for e in ledger.by_op["key-read"] if "digest" in e and e["s3_etag"] in self.values]
        for e in sorted(reads, key=lambda e: recipes[self.values[e["s3_etag"]]][0]):
            recipe = recipes[self.values[e["s3_etag"]]]
            ledger.counts[f"{self.promise} bodies of keys compared"] += e["whole"]
            is_short = e["whole"] and e["first"] + e["length"] != len(original(recipe))
            if is_short or e["digest"] != digest_of(recipe, e["first"], e["length"]):
                ledger.breach(self.promise, e, "these are not the bytes of the version that the ETag names")
            elif not e["whole"] and any(w["key"] == e["key"] and w["t0"] < e["t1"] and e["t0"] < w["t1"] for w in self.writes):
                ledger.allow(e)

    def commit_ids(self) -> None:
        """An earlier id may lack or refuse a key that has changed since.

        It never shows other bytes than it has shown, nor a key that it lacked at first.
        """
        ledger = self.ledger
        first: dict[tuple[str, str], Entry] = {}
        for e in sorted(ledger.by_op["key-resolve"], key=lambda e: e["rev"] != "main"):
            if e["rev"] != "main" and refused(e) and e["status"] == 404:
                ledger.allow(e)
                if "value" not in e and self.is_current(e):
                    ledger.breach("P58", e, "this commit id refuses a key that has not changed since")
            elif e.get("commit"):
                earlier = first.setdefault((e["commit"], e["key"]), e)
                ledger.counts["P58 answers for one commit id compared"] += earlier is not e
                if e["value"] and e["value"] != earlier["value"] and (earlier["value"] or earlier["t1"] < e["t0"]):
                    ledger.breach("P58", e, f"this commit id has shown other bytes (line {earlier['line']})")
