"""Judges the stories in a record against docs/reference/promises.md. It knows nothing but what the record holds."""
import collections
import functools
import heapq
import json
import math
import re

import content
from register import ANY, KEEP, SOMETHING, Step, first_impossible

SLACK = 2  # seconds around a fault in which it still excuses a missing answer
UPLOAD_TIMEOUT = 3  # seconds, in some collections
LATE = 5  # seconds after its fault in which an unanswered write still excuses a refusal
LOOKUPS = ("resolve", "tree", "paths", "log", "refs", "locate")  # these need only the metadata
FOUND, NOTHING = "the file", None


def load(path):
    with open(path) as lines:
        return [{"line": number, **json.loads(line)} for number, line in enumerate(lines, 1)]


def ok(e):
    return e.get("status") in (200, 206, 302)


def refused(e):
    return 400 <= e.get("status", 0) < 500 and e["status"] != 429


def tool_was_refused(e):
    """Whether a real program ended on a 4xx, as tessera, huggingface_hub, hf_xet, curl, wget or git-lfs words it."""
    words = r"\(HTTP 4(?!29|08)\d\d\)|\b4(?!29|08)\d\d Client Error|client error \(4(?!29|08)\d\d|(returned error:|ERROR|HTTP) 4(?!29|08)\d\d\b"
    return "tool" in e and not ok(e) and bool(re.search(words, e.get("error") or ""))


def unknown(e):
    return not ok(e) and not refused(e) and not e.get("unsent")


def may_have_acted(e):
    return ok(e) or unknown(e)


def put_off(e):
    """A purge that was refused because its repository has not switched."""
    return e["op"] == "purge" and e["status"] == 409 and e.get("code") == "NotYetSwitched"


def end(e):
    """The last moment at which a write may have taken effect."""
    return e["t1"] if ok(e) else math.inf


def removals_in(item):
    """The (repository, file or None) that an entry of the audit log says were to be removed."""
    if not item["action"].endswith(("/repos/delete", "/lfs-files/batch")) or refused({"status": item["status"] or 0}):
        return []
    detail = json.loads(item["detail"])
    return [(detail["repository"].partition("/")[2], etag) for etag in detail.get("files", [None])]


def is_of_one_member(fault):
    return bool(re.fullmatch(r"etcd-\d+", fault["target"])) and not fault["kind"].endswith("lagging-peer")


def only_doubts(error):
    """Whether a restore asks only about removals whose undoing got no answer."""
    return "may have been" in error and "need chunks" not in error and "is damaged" not in error


def kind(repo):
    return repo.split("/")[-1].split("-")[0]


@functools.lru_cache(4)
def original(recipe):
    return content.make(recipe)


@functools.cache
def size_of(recipe):
    return len(original(recipe))


@functools.cache
def digest_of(recipe, first, length):
    return content.digest(original(recipe)[first:first + length])


class Judge:
    def __init__(self, entries):
        self.broken, self.known, self.counts, self.explained = [], [], collections.Counter(), set()
        self.by_op = collections.defaultdict(list)
        self.ordered = {}
        for e in entries:
            if e["op"] == "order" and "repo" in e:
                self.ordered.setdefault(e["repo"], e["t0"])
        for e in entries:
            # The legacy hub speaks for a repository only until its switch is ordered.
            if not (e.get("who", "").startswith("read_legacy_hub") and e["t1"] > self.ordered.get(e["repo"], math.inf)):
                self.by_op[e["op"]].append(e)
        self.requests = [e for group in self.by_op.values() for e in group if "status" in e]
        self.run = (self.by_op["run"] or [{"nodes": {}, "embedded": True}])[0]
        self.backup_began = next((e["backup_began"] for e in self.by_op["restore"] if not e["exit"]), None)
        self.switched = {}
        for e in self.by_op["stage"]:
            if e["result"].get("stage") == "switched":
                self.switched.setdefault(e["repo"], e["t1"])
        self.removals = collections.defaultdict(list)
        for e in filter(may_have_acted, self.ops("purge", "delete")):
            self.removals[e["repo"], e.get("etag")].append(e)
        for check in self.checks():
            check()

    def known_switched(self, purge):
        """When the operator was first told that its repository had switched, or that all had."""
        told = [e["t1"] for e in self.by_op["migrated"] if e.get("repo") in (None, purge["repo"])]
        return min([self.switched.get(purge["repo"], math.inf), *told])

    def checks(self):
        return self.histories, self.files, self.bodies, self.programs, self.refs, self.phoenixes, self.duplicates, self.privacy, self.quota, self.operator, self.failures

    def ops(self, *names):
        return [e for name in names for e in self.by_op[name]]

    def breach(self, promise, entry, why):
        self.explained.add(entry["line"])
        self.broken.append(("P39" if entry["phase"] == "restored" else promise, why, entry))

    def known_breach(self, promise, entry, why):
        """One that the documents own to. It is listed apart, lest it hide a new one."""
        self.explained.add(entry["line"])
        self.known.append((promise, why, entry))

    def judge_put_off(self, e):
        if put_off(e) and e["t0"] < self.known_switched(e):
            self.known_breach("P10", e, "a purge was refused because its repository had not switched")

    def allow(self, entry):
        self.explained.add(entry["line"])

    def has_cause_to_doubt(self, restore):
        """Whether it asks only about removals, and some write to a repository that it names went unanswered."""
        writes = (e for e in self.requests if unknown(e) and e["op"] in ("put", "offer", "give", "commit", "create", "delete", "purge", "rename"))
        return only_doubts(restore["error"]) and any(e.get("repo") and e["repo"] in restore["error"] for e in writes)

    def must_be_refused(self, promise, entry, what, why):
        if ok(entry):
            self.breach(promise, entry, why)
        elif refused(entry):
            self.allow(entry)
            self.counts[f"{promise} {what} refused"] += 1

    def began(self, e):
        """A restored store may show any moment since its backup began."""
        return self.backup_began if e["phase"] == "restored" else e["t0"]

    def step(self, e, need=ANY, put=KEEP):
        if refused(e):
            self.allow(e)
        return Step(self.began(e), e["t1"], need, put, unknown(e), e)

    def registers(self, promise, what, registers):
        for key, steps in registers.items():
            self.counts[f"{promise} operations on {what}"] += len(steps)
            if step := first_impossible(steps):
                self.breach(promise, step.entry, f"no order of the operations on {key} explains this answer")

    def is_legacy_again(self, e):
        """A restore hands back what had not switched at its backup, and the legacy hub also has the writes that missed the switch."""
        return e["phase"] == "restored" and self.switched.get(e["repo"], math.inf) > self.backup_began

    def settled(self, write):
        """From when a write excuses nothing more. One that got no answer may have been held up by a fault."""
        return write["t1"] if ok(write) else max(e["t1"] for e in (write, *self.faults_during(write))) + LATE

    def removed_during(self, e):
        since = self.backup_began if e["phase"] == "restored" else e.get("since", e["t0"])
        return any(r["t0"] < e["t1"] and self.settled(r) > since for key in (e.get("etag"), None) for r in self.removals[e["repo"], key])

    def backup_missed_a_deletion(self, waiver):
        """An acknowledged deletion is logged, so only an unanswered one excuses a waiver, and only of its own kind and repository."""
        name, reason = waiver["words"][2:4]
        return any(name.partition("/")[2] == e["repo"] and may_have_acted(e) and not ok(e) and self.settled(e) > self.backup_began
                   for e in self.by_op["delete" if reason == "denied" else "drop-ref"])

    def outlasted_its_timeout(self, e):
        """It must have had cause to be idle. Nothing shows when a real program was."""
        may_have_idled = "tool" in e or e.get("stall") or self.faults_during(e)
        return may_have_idled and e["t1"] - e["t0"] > UPLOAD_TIMEOUT and any("--upload-timeout" in gc["words"] and gc["t0"] < e["t1"] and e["t0"] < gc["t1"] + 30 for gc in self.by_op["gc"])

    def faults_during(self, e):
        return [f for f in self.by_op["fault"] if f["t0"] - SLACK < e["t1"] and e["t0"] < f["t1"] + SLACK]

    def may_need(self, e, fault):
        """Whether a request may have needed what this fault struck."""
        role, port = fault["target"].split("-")[0], self.run["nodes"].get(fault["target"])
        if port:  # a frozen node may hold the embedded store's lock
            return port in e.get("ports", [port]) or self.run["embedded"] and fault["kind"] not in ("kill", "term")
        if role in ("disk", "disks"):  # one disk server excuses nothing, and two no read
            return role == "disks" and e["op"] not in (*LOOKUPS, "read", "download", "fetch")
        if e["phase"] == "restored" or e["t0"] < self.known_switched(e) or kind(e["repo"]) not in ("shelf", "long", "churn"):
            return True
        if role == "legacy":  # these need a fresh word on their token, or on a name
            return e["op"] in ("purge", "hide", "duplicate", "give", "intrusion", "peek", "trespass") or e.get("direct")
        return role not in ("osd", "mon", "rgw") or e["op"] not in LOOKUPS

    # P3, P4, P5, P15 to P18, P30: a branch that only grows is judged by its final log, which orders all its commits.

    def histories(self):
        views, commits, logs = collections.defaultdict(list), collections.defaultdict(dict), {}
        copies = {e["repo"]: e for e in self.by_op["duplicate"] if kind(e["repo"]) == "copy"}
        for e in self.ops("commit", "resolve", "revision", "tree", "paths", "log", "fetch", "refs"):
            repo = e["repo"]
            if kind(repo) == "copy" and "files" in e and e["phase"] != "restored":  # it shows its source at the time of the duplicate
                made = copies[repo]
                views[made["source"]].append({**e, "t0": made["t0"], "t1": min(end(made), e["t1"]), "promise": "P23"})
            if kind(repo) not in ("shelf", "long"):
                continue
            if e["op"] == "commit":
                commits[repo][e["title"]] = e
                if e.get("code") == "EntryNotFound" and (gone := [path for path, etag in e["changes"].items() if not etag]):
                    views[repo].append({**e, "files": dict.fromkeys(gone)})
            elif "refs" in e:
                views[repo] += [{**e, "rev": name, "commit": e["refs"].get(name, "missing"), "files": {}} for name in ("main", "side")]
            elif "files" in e:
                views[repo].append(e)
            if "log" in e and e["phase"] in ("end", "restored"):
                logs[repo, e["rev"], e["phase"]] = e
            if "log" in e and e["phase"] == "end" and e["rev"].startswith("legacy-"):
                for commit in filter(refused, (commits[repo].get(title, {}) for _, title in e["log"])):
                    self.breach("P6", commit, f"this commit was refused, and yet a branch has it: {e['rev']}")
        for repo in commits:
            for phase in ("end", "restored") if self.backup_began else ("end",):
                by_id, seen = {}, [v for v in views[repo] if (v["phase"] == "restored") == (phase == "restored")]
                for branch in ("main", "side"):
                    if log := logs.get((repo, branch, phase)):
                        by_id.update(self.history(log, commits[repo], [v for v in seen if v["rev"] == branch]))
                    else:
                        self.breach("P14", {"line": 0, "phase": phase}, f"the log of {repo} {branch} could not be read at the end")
                for view in seen:
                    if len(view["rev"]) == 40:
                        self.allow(view)
                        self.counts["P17 reads by commit id"] += 1
                        if view.get("commit", view["rev"]) != view["rev"] or not shows(view, by_id.get(view["rev"])):
                            self.breach("P17", view, "this is not the tree of that commit")

    def history(self, log, commits, views):
        ids, made, trees, restored = [i for i, _ in log["log"]], [None], [{}], log["phase"] == "restored"
        for _, title in log["log"][1:]:
            commit = commits.get(title)
            if not commit or commit in made or not may_have_acted(commit):
                self.breach("P15", commit or log, f"{title} is in the log, though it was " + ("never sent" if not commit else "applied before" if commit in made else "refused"))
            made.append(commit)
            trees.append({path: etag for path, etag in {**trees[-1], **(commit["changes"] if commit else {})}.items() if etag})
        place, titles = {i: p for p, i in enumerate(ids)}, {title: p for p, (_, title) in enumerate(log["log"])}
        own = [c for c in commits.values() if c["rev"] == log["rev"] and (not restored or c["t1"] < self.backup_began)]
        for commit in own:
            p = titles.get(commit["title"])
            if ok(commit):
                self.counts["P5 acknowledged commits found in the last log" if not restored else "P39 commits found in the restored log"] += 1
                if p is None or ids[p] != commit["commit"]:
                    self.breach("P5", commit, "this acknowledged commit is " + ("not in the last log" if p is None else "in the last log under another id"))
            if commit.get("parent"):
                self.counts["P16 commits with a parent"] += not restored
                if p and ids[p - 1] != commit["parent"]:
                    self.breach("P16", commit, "it does not follow its stated parent")
                if commit["status"] == 412 and not restored:
                    self.allow(commit)
                    following = made[place.get(commit["parent"], 0) + 1:][:1]
                    if not following or (following[0] and following[0]["t0"] > commit["t1"]):
                        self.breach("P16", commit, "the branch was at that parent all the time")
        # `floor` is the newest place that anyone had been shown or promised before this began.
        floor, ending = (0, 0), []
        for e in sorted(views + [c for c in own if c["title"] in titles], key=self.began):
            while ending and ending[0][0] < self.began(e):
                floor = max(floor, heapq.heappop(ending)[1:])
            if "files" not in e:
                p = titles[e["title"]]
                if p <= floor[0]:
                    self.breach("P15", e, f"it lies before a commit that line {floor[1]} had seen before it began")
                heapq.heappush(ending, (end(e), p, e["line"]))
                continue
            self.allow(e)
            promise = e.get("promise") or ("P30" if e.get("direct") else "P49" if e.get("tool") == "tessera" else "P3")
            self.counts[f"{promise} reads of a branch" if not restored else "P39 reads of a restored branch"] += 1
            named = e.get("commit")
            places = [p for p in ([place[named]] if named in place else [] if named else range(len(ids))) if shows(e, trees[p])]
            fresh = [p for p in places if p >= floor[0] and (not made[p] or made[p]["t0"] < e["t1"])]
            if named and named not in place:
                self.breach("P5", e, "the commit that this read showed is not in the last log")
            elif not places or ("log" in e and e["log"] != log["log"][:places[0] + 1]):
                self.breach("P4" if e["op"] == "fetch" else "P18" if e["op"] in ("tree", "log") else "P17", e, "no commit has this content" + (f", which {e['tool']} fetched" if "tool" in e else ""))
            elif not fresh:
                self.breach(promise, e, f"it shows commit {places[-1]} of the log, but line {floor[1]} had seen commit {floor[0]} before it began")
            else:
                heapq.heappush(ending, (e["t1"], fresh[0], e["line"]))
            if e.get("cached_as") and e["cached_as"] not in e["files"].values():
                self.breach("P4", e, "huggingface_hub keeps one version under another's name")
        return dict(zip(ids, trees))

    # P1, P8, P20, P21, P24, P44: whether a repository has a file is a register.

    def files(self):
        steps = collections.defaultdict(list)
        for e in self.requests:
            op, key = e["op"], (e["repo"], e.get("etag"))
            if op == "give" and ok(e):
                steps[e["source"], e["etag"]].append(self.step(e, FOUND))
            if op == "give" and e["status"] == 404:
                steps[e["source"], e["etag"]].append(self.step(e, NOTHING))
            if op == "give" and e["status"] == 409 and e["t0"] < max(self.switched.get(e[side], math.inf) for side in ("source", "repo")):
                self.allow(e)
            self.judge_put_off(e)
            if op in ("put", "duplicate", "give") and key[1] and may_have_acted(e):
                steps[key].append(self.step(e, put=FOUND))
            elif op == "purge" and may_have_acted(e):
                steps[key].append(self.step(e, put=NOTHING))
            elif (op in ("offer", "locate") and e.get("has")) or (op == "confirm" and ok(e)):
                steps[key].append(self.step(e, FOUND))
            elif (op == "locate" and (ok(e) or e["status"] == 404)) or (op == "confirm" and e["status"] == 404):
                steps[key].append(self.step(e, NOTHING))
            elif op == "commit" and "uploads" in e:
                for etag in e["uploads"]:
                    steps[e["repo"], etag].append(self.step(e, put=FOUND))
            elif op == "commit" and (ok(e) or (e["status"] == 400 and kind(e["repo"]) == "phoenix")):
                for etag in filter(lambda etag: len(etag or "") == 64, e["changes"].values()):
                    steps[e["repo"], etag].append(self.step(e, FOUND if ok(e) else NOTHING))
            elif op in ("put", "confirm") and refused(e) and self.removed_during(e):
                self.allow(e)
            elif op == "listing" and "etags" in e:
                for etag in e["watched"]:
                    steps[e["repo"], etag].append(self.step(e, FOUND if etag in e["etags"] else NOTHING))
            elif op == "false-put":
                self.must_be_refused("P24", e, "false uploads", "bytes that miss their hash were accepted")
        for (repo, _), register in steps.items():
            register += [self.step(e, put=NOTHING) for e in self.removals[repo, None]]
        groups = collections.defaultdict(dict)
        for key, register in steps.items():
            removed = self.removals[key] and "P20" or self.removals[key[0], None] and "P21"
            groups[removed or ("P44" if key[0] == "bob/own" else "P1")][key] = register
        for promise, registers in groups.items():
            self.registers(promise, "files", registers)
        self.arrivals = {key: [s.entry for s in register if s.put == FOUND] for key, register in steps.items()}
        listed = {(e["repo"], etag) for e in self.by_op["revision"] if e["phase"] == "restored" for etag in e.get("files", {}).values()}
        for e in self.by_op["locate"]:
            if e["phase"] == "restored" and e.get("has") is False and (e["repo"], e["etag"]) in listed:
                self.breach("P39", e, "a restored commit has this file, and its repository has not")

    # P1, P7, P14, P20: every byte that came is compared with the original.

    def bodies(self):
        recipes = {e["etag"]: tuple(e["recipe"]) for e in self.by_op["content"]}
        for e in sorted(self.by_op["download"], key=lambda e: e["etag"]):
            if refused(e) or (ok(e) and not e["whole"]):
                if self.removed_during(e):
                    self.allow(e)
                    self.counts["P20 old URLs refused"] += refused(e)
            if not ok(e):
                continue
            promise, recipe = "P7" if e["asked"] else "P1", recipes.get(e["etag"])
            size = recipe and len(original(recipe))
            spans = [part[:2] for part in e["parts"]]
            if size != e["size"] or any(total != size or digest != digest_of(recipe, first, length) for first, _, total, length, digest in e["parts"]):
                self.breach(promise, e, "these are not the original's bytes")
            elif e["whole"] and (spans not in (e["asked"], [[0, size - 1]]) or any(length != last - first + 1 for first, last, _, length, _ in e["parts"])):
                self.breach(promise, e, "this is not the range that was asked for")
            self.counts[{"end": "P14 files read back at the end", "restored": "P39 files read back after the restore"}.get(e["phase"], f"{promise} bodies compared")] += e["whole"]
            for r in self.removals[e["repo"], e["etag"]] + self.removals[e["repo"], None]:
                if e["since"] < r["t0"] and end(r) < self.began(e) and not any(a["t0"] < e["t1"] and end(a) > r["t0"] for a in self.arrivals.get((e["repo"], e["etag"]), [])):
                    self.breach("P20" if r["op"] == "purge" else "P21", e, f"an old URL was served after line {r['line']} had removed its file")
                    break

    # P2, P4, P11: the real clients. What they fetched from a branch was judged with its history.

    def programs(self):
        for e in self.by_op["smudge"]:
            if ok(e) and e["got"] != e["etag"]:
                self.breach("P2", e, "git-lfs got other bytes")
        for e in self.requests:
            if "tool" in e and ok(e):
                self.counts[f"P11 {e['tool']} " + ("writes" if e["op"] in ("commit", "put") else "reads")] += 1
            if e.get("by_xet") and e["release"].startswith("0."):
                self.counts[f"P11 {e['action']}s of a branch by an old hf_xet"] += 1
            turned_away = e.get("resumed") and not ok(e) and re.search(r"\b412\b", e["error"])
            self.counts["P4 downloads resumed across an overwrite"] += bool(e.get("overwritten") and (ok(e) or turned_away))
            if turned_away:
                writes = [c for c in self.by_op["commit"] if c["repo"] == e["repo"] and e.get("path") in c["changes"] and may_have_acted(c) and c["t0"] < e["t1"]]
                if e.get("overwritten") or any(self.settled(c) > e["t0"] for c in writes):
                    self.allow(e)
                elif len(writes) > 1 and e["tool"].startswith(("curl", "wget")):
                    self.known_breach("P10", e, "a download was refused with a 412 because its path had been overwritten before it began")
                else:
                    self.breach("P10", e, "a download was refused with a 412 though its path had not changed")

    # P19: refs that come and go are registers.

    def refs(self):
        steps, known = collections.defaultdict(list), {e.get("commit") for e in self.by_op["commit"]} | {e["target"] for e in self.by_op["make-ref"]}
        def named(commit):
            return commit if commit is None or commit in known else "a commit whose answer was lost"
        for e in self.ops("make-ref", "drop-ref", "commit", "resolve", "refs"):
            if self.is_legacy_again(e):
                continue
            if "refs" in e:
                for name in ("brief", "v1"):
                    steps[e["repo"], name].append(self.step(e, named(e["refs"].get(name))))
            elif e.get("rev") in ("brief", "v1"):
                register = steps[e["repo"], e["rev"]]
                if e.get("code") == "RevisionNotFound" and e["op"] != "make-ref":
                    register.append(self.step(e, None))
                elif e["op"] == "make-ref" and e["status"] == 409:
                    register.append(self.step(e, SOMETHING))
                elif e["op"] == "resolve":
                    register += [self.step(e, named(e["commit"]))] if ok(e) else []
                elif may_have_acted(e):
                    need, put = {"make-ref": (None, named(e.get("target"))), "drop-ref": (SOMETHING, None), "commit": (SOMETHING, named(e.get("commit", "lost")))}[e["op"]]
                    register.append(self.step(e, need, put))
        self.registers("P19", "refs", steps)

    # P21, P22: a repository that comes and goes is a register, which holds its note.

    def phoenixes(self):
        steps = collections.defaultdict(list)
        for e in self.requests:
            if kind(e["repo"]) != "phoenix":
                continue
            op, register = e["op"], steps[e["repo"]]
            if self.is_legacy_again(e) and op == "resolve" and e["status"] in (302, 404):
                self.allow(e)
            elif op in ("create", "delete", "commit") and may_have_acted(e):
                register.append(self.step(e, *{"create": (None, "empty"), "delete": (SOMETHING, None)}.get(op) or (SOMETHING, e["changes"]["note.txt"])))
            elif op in ("delete", "commit", "resolve", "offer", "locate") and e.get("code") == "RepoNotFound" and e["status"] == 404:
                register.append(self.step(e, None))
            elif op == "resolve" and "files" in e:
                register.append(self.step(e, e["files"]["note.txt"] or "empty"))
            elif (op == "create" and e["status"] == 409) or (op in ("offer", "locate") and ok(e)):
                register.append(self.step(e, SOMETHING))
        self.registers("P22", "repositories", steps)

    # P23. What a copy of a shelf shows was judged with its source's history.

    def duplicates(self):
        made = {e["repo"]: e for e in self.by_op["duplicate"]}
        for e in made.values():
            self.counts["P23 duplicates made"] += ok(e)
            if (e["status"] == 423 and e["t0"] < self.switched.get(e["source"], math.inf) and kind(e["source"]) == "shelf") or (e["status"] == 404 and self.removed_during({**e, "repo": e["source"]})):
                self.allow(e)
        for e in self.ops("resolve", "revision", "tree", "log"):
            if not (duplicate := made.get(e["repo"])):
                continue
            if e.get("code") == "RepoNotFound":
                self.allow(e)
                if end(duplicate) < self.began(e) and not any(r["t0"] < e["t1"] for r in self.removals[e["repo"], None]):
                    self.breach("P23", e, "an acknowledged duplicate is gone")
            elif "files" in e and e["phase"] == "restored" and self.removed_during(e):
                self.allow(e)  # it was deleted since the backup, and a restore purges the files that have been swept
            elif "files" in e and (not may_have_acted(duplicate) or (kind(e["repo"]) == "heir" and e["files"] != {"a.bin": duplicate["etag"]})):
                self.breach("P23", e, "a duplicate lacks its file, or was refused and exists")
            elif "files" in e:
                self.allow(e)

    # P43, P45, P46: rights and quotas.

    def privacy(self):
        steps = []
        for e in self.ops("hide", "peek"):
            if e["op"] == "hide" and may_have_acted(e):
                steps.append(self.step(e, put=None if e["private"] else "public"))
            elif e["op"] == "hide" and e["status"] == 409 and e["t0"] < self.switched.get(e["repo"], math.inf):
                self.allow(e)
            elif e["op"] == "peek" and (ok(e) or e["status"] in (401, 404)):
                steps.append(self.step(e, "public" if ok(e) else None))
        self.registers("P43", "visibility", {"the visibility of a shelf": steps})
        for e in self.by_op["intrusion"]:
            self.must_be_refused("P43", e, "intrusions", "a stranger got in")
            if refused(e) and e["status"] not in (401, 404) and "bob/own" not in e["path"]:
                self.breach("P43", e, "a stranger was shown that the repository exists")
        for e in self.by_op["trespass"]:
            self.must_be_refused("P45", e, "requests of revoked or read-only tokens", f"a token that is {e['because']} was accepted")

    def quota(self):
        """One client, one request at a time. Gateways may be five seconds behind."""
        limit, held, doubtful = next((e["limit_bytes"] for e in self.by_op["quota"]), 0), {}, {}
        for e in sorted((e for e in self.ops("offer", "put", "purge") if e["repo"] == "quinn/quota"), key=lambda e: e["t0"]):
            if e["op"] == "purge":
                file = held.pop(e["etag"], None) if may_have_acted(e) else None
                if file and not ok(e):
                    doubtful[e["etag"]] = file
                if ok(e) and ok(doubtful.get(e["etag"], {})):
                    del doubtful[e["etag"]]
            elif e["status"] == 403 and "quota" in e["error"]:
                self.allow(e)
                self.counts["P46 uploads refused for the quota"] += 1
                if sum(f["size"] for f in (*held.values(), *doubtful.values())) + e["size"] + 1000 < limit:
                    self.breach("P46", e, "the account had room")
            elif e["op"] == "put" and may_have_acted(e):
                if ok(e) and sum(f["size"] for f in held.values() if f["t1"] < e["since"] - 5 - SLACK) + e["size"] > limit:
                    self.breach("P46", e, "the account had had no room for more than five seconds")
                (held if ok(e) else doubtful)[e["etag"]] = e

    # P27, P29, P35 to P37, P39, P48, P51: the operator's commands, and the processes.

    def operator(self):
        for e in self.by_op["crash"]:
            self.breach("P51", e, "a node ended by itself")
        for e in self.by_op["stuck"]:
            self.breach("P51", e, "a process did not stop or start")
        for e in self.by_op["bug"]:
            self.breach("the recorder", e, "it met something that it does not understand")
        last_verify = list({e["phase"]: e for e in self.by_op["verify"]}.values())
        for e in self.ops("gc", "check", "verify", "wait", "backup", "restore", "release"):
            promise, result = {"gc": "P35", "check": "P37", "verify": "P29", "wait": "P27"}.get(e["op"], "P39"), e["result"]
            self.counts[f"{promise} runs of {e['op']} that ended" + (" well" if e["op"] != "verify" else "")] += bool(result) and (not e["exit"] or e["op"] == "verify")
            self.counts[f"{promise} runs of {e['op']} that were resumed"] += bool(result.get("resumed") or result.get("resumed_from"))
            self.counts["P36 packs swept or compacted"] += result.get("swept_packs", 0) + result.get("compacted_packs", 0)
            faults = self.faults_during(e)
            if e["op"] == "verify":
                if result and result["legacy_can_be_turned_off"] and "unordered" in e:
                    self.breach(promise, e, "it says that the hub can be turned off, though a repository has not switched")
                if e in last_verify and e["phase"] != "load" and not result.get("legacy_can_be_turned_off"):
                    self.breach(promise, e, "it does not pass once the migration and the faults are over")
            elif e["op"] == "restore" and self.has_cause_to_doubt(e):
                self.counts["P39 restores that asked about a removal"] += 1
            elif e["exit"] == 6:
                self.breach(promise, e, "it reports damage, though nothing was damaged")
            elif e["exit"] and not e.get("interrupted") and not faults:
                self.breach(promise, e, "it failed with no fault")
        for e in self.by_op["waive"]:
            if e["phase"] == "restored" and self.backup_missed_a_deletion(e):
                self.known_breach("P27", e, "a deletion that got no answer after the backup needed a waiver")
            else:
                self.breach("P27", e, "the migration needed a waiver, though the legacy hub had lost nothing")
        for audit in self.by_op["audit"]:
            logged = collections.Counter(removal for item in audit["result"] for removal in removals_in(item))
            for e in filter(ok, self.ops("delete", "purge")):
                self.counts["P48 deletions found in the audit log"] += 1
                logged[e["repo"], e.get("etag")] -= 1
                if logged[e["repo"], e.get("etag")] < 0:
                    self.breach("P48", e, "this deletion is not in the audit log")

    # P6, P9, P10, P12, P25, P52: every refusal needs a reason, and every missing answer a fault.

    def failures(self):
        for e in self.requests:
            if e["line"] in self.explained or e.get("interrupted") or (ok(e) and e.get("whole", True)):
                continue
            faults = [f for f in self.faults_during(e) if self.may_need(e, f)]
            if e["op"] in ("put", "commit") and (e.get("tool") or e["op"] == "put") and e["status"] != 500 and self.outlasted_its_timeout(e):
                self.counts["P9 uploads that were ended after their timeout"] += 1
            elif refused(e) or tool_was_refused(e):
                self.breach("P22" if kind(e["repo"]) in ("phoenix", "source") else "P9" if e["op"] == "put" else "P12" if faults else "P25", e, "nothing explains this refusal")
            elif e["status"] == 500 and not e.get("who", "").startswith("read_legacy_hub"):
                self.breach("P25", e, "a 500 means damage or a bug, and not `try again`")
            elif e.get("library") and e["status"] >= 500:
                self.breach("P52", e, "huggingface_hub would now use its cache")
            elif e["op"] in LOOKUPS and e["status"] >= 500 and len(faults) == 1 and is_of_one_member(faults[0]):
                self.breach("P109", e, "a read failed, though two members of its group were sound")
            elif not faults:
                self.breach("P10" if e["phase"] == "load" else "P52", e, "it failed, and no fault excuses it")
            else:
                self.counts["P12 requests that a fault left unanswered"] += 1

    def shortfalls(self):
        """What the run must have done for its verdict to mean anything."""
        counts, embedded = self.counts, self.run["embedded"]
        for f in self.by_op["fault"]:
            counts[f"fault: {f['target'].split('-')[0]} {f['kind']}"] += 1
        commits = [e for e in self.by_op["commit"] if ok(e) and e["phase"] == "load"]
        counts["P5 switches with commits before and after"] = sum(
            any(c["repo"] == repo and c["t1"] < self.ordered[repo] for c in commits) and any(c["repo"] == repo and c["t0"] > at for c in commits) for repo, at in self.switched.items())
        counts["P28 long copies that were resumed"] = sum(e["bytes"] > 0 for e in self.by_op["resumed"])
        for op in ("put", "purge", "make-ref", "drop-ref", "create", "delete"):
            counts[f"acknowledged {op}"] = sum(ok(e) and e["phase"] == "load" for e in self.by_op[op])
        least = {"P5 switches with commits before and after": 3, "P5 acknowledged commits found in the last log": 200, "P3 reads of a branch": 1000, "P1 bodies compared": 300,
                 "P7 bodies compared": 300, "P14 files read back at the end": 200, "P39 files read back after the restore": 50, "P4 downloads resumed across an overwrite": 5,
                 "P16 commits with a parent": 10, "P20 old URLs refused": 10, "P23 duplicates made": 5, "P24 false uploads refused": 5, "P28 long copies that were resumed": 1,
                 "P29 runs of verify that ended": 3, "P30 reads of a branch": 5, "P35 runs of gc that ended well": 5, "P36 packs swept or compacted": 10, "P37 runs of check that ended well": 2,
                 "P43 intrusions refused": 20, "P45 requests of revoked or read-only tokens refused": 5, "P46 uploads refused for the quota": 2, "P12 requests that a fault left unanswered": 1,
                 **{f"acknowledged {op}": 10 for op in ("put", "purge", "make-ref", "drop-ref", "create", "delete")},
                 **{f"P11 {action}s of a branch by an old hf_xet": 2 for action in ("download", "snapshot")},
                 **{f"P11 {tool} {way}": 2 for tool in ("tessera", "hf_xet", "git-lfs") for way in ("reads", "writes")}}
        short = [f"{name}: {counts[name]}, of at least {number}" for name, number in least.items() if counts[name] < number]
        for words in ["node kill", "node pause|node frozen", "node cut"] + ([] if embedded else ["etcd", "osd|mon|rgw|disk ", "-disk"]):
            short += [] if any(re.match(f"fault: .*({words})", name) for name in counts) else [f"no fault of the kind `{words}`"]
        return short


def shows(view, tree):
    files = {path: etag for path, etag in view["files"].items() if path != ".gitattributes"}
    return tree is not None and (files == tree if view.get("complete") else all(tree.get(path) == etag for path, etag in files.items()))
