"""Judges the clones of `acts/teams.py`: each holds every commit that was acknowledged before it began, once, and those commits' files."""

from typing import Any

from judge import may_have_acted, ok


def judge_clones(ledger: Any) -> None:
    for clone in filter(ok, ledger.by_op["clone"]):
        writes = {e["value"]: e for e in ledger.by_op["key-write"] if e["key"] == clone["key"]}
        ledger.counts["P126 clones judged"] += 1
        if why := first_fault(clone, writes):
            ledger.breach(clone["promise"], clone, why)


def first_fault(clone: dict[str, Any], writes: dict[str, dict[str, Any]]) -> str | None:
    """A commit is known by its title, since the id of one that got no answer is not."""
    titles = [title for _, title in clone["log"]]
    ids = {title: commit for commit, title in clone["log"]}
    parents = dict(zip(titles[1:], titles, strict=False))
    if len(ids) < len(titles):
        return "this clone has a commit twice"
    for title, write in writes.items():
        if title not in ids:
            if ok(write) and write["t1"] < clone["t0"]:
                return f"this clone lacks an acknowledged commit (line {write['line']})"
        elif not may_have_acted(write):
            return f"this clone has a commit that was refused (line {write['line']})"
        elif write.get("commit") not in (None, ids[title]) or write.get("if_etag") not in (None, parents.get(title)):
            return f"this clone has a commit under another id or parent (line {write['line']})"
    if clone["files"] != {writes[title]["path"]: writes[title]["digest"] for title in titles if title in writes}:
        return "the files of this clone are not those of its commits"
    return None
