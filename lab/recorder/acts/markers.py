"""Every object of the cell that is not a pack is emptied, cut short, or has a bit flipped: claims, checkpoints, notices and both logs (P38, P39, P51).

A command may then fail, if it names the objects that the operator should remove or mend. Once that is done, it must succeed.
With both logs lost, nothing shows that a file was purged after the backup. So a restore may ask to give up that file, and no other.
"""
import fnmatch
import re
import time

from disks import Cell, empty_metadata, flipped

KINDS = ["owner/", "deletions/", "markers/progress/", "markers/files/"]


def play(stage):
    stage.open()
    stage.migrate()
    stage.strike_a_node()
    time.sleep(4)
    stage.close()
    estate, owner, backup = stage.estate, stage.owner("marked", "P38"), f"{stage.estate.folder}/backup"
    harms = [lambda data: b"", lambda data: data[:len(data) // 2], lambda data: flipped(data, stage.rng.randrange(len(data) * 8)) if data else b"\1"]
    for number, harm in enumerate(harms):
        assert owner.make(repo := f"ada/marked-{number}") and all(owner.save(repo, owner.weights()) for _ in range(4))
        stage.must("P39", "backup", "create", backup, *estate.store)
        assert owner.purge(repo, purged := owner.files_of(repo)[0].etag)
        stage.collect("--grace", "0s")
        stage.stop_nodes()
        damage_all(stage, harm)
        follow_advice(stage, "backup", "create", backup + "-later", *estate.store)
        stage.start_nodes()
        assert owner.save(repo, owner.weights())
        follow_advice(stage, "gc", "run", "--grace", "0s")
        owner.read_all()

        stage.stop_nodes()
        empty_metadata(stage)
        follow_advice(stage, "backup", "restore", backup, *estate.store, purged=purged)
        stage.start_nodes()
        assert owner.purge(repo, purged)  # its entry was damaged
        stage.must("P39", "backup", "release", *estate.store)
        stage.collect("--grace", "0s")
        owner.read_all(last=harm is harms[-1])
        for entry in stage.command("check")["result"]["logs"]["damaged"]:
            Cell(estate).lose(entry)  # as it says
        stage.must("P37", "check", "--read-data")


def damage_all(stage, harm):
    cell = Cell(stage.estate)
    keys = [key for key in cell.sizes() if key.startswith(("markers/", *KINDS))]
    for key in keys:
        cell.rewrite(key, harm)
    for kind in KINDS:
        stage.measure("P38", f"the number of damaged objects under {kind}", sum(key.startswith(kind) for key in keys), least=1)


def follow_advice(stage, *words, purged=None):
    cell, mended = Cell(stage.estate), set()
    while (done := stage.command(*words))["exit"]:
        if (entry := re.search(r"the entry \d+:(\S+) of the deletion log .* docs/\S*backup.md", done["error"])) and entry[1] not in mended:
            cell.rewrite(entry[1], lambda _: b"end\n")  # as that guide says
            mended.add(entry[1])
            continue
        advice = re.search(r"remove the objects ([\w/*-]+)|the entry \d+:(\S+) of the deletion log .* remove it", done["error"])
        if (code := re.search(r"--give-up (\w+)", done["error"])) and re.findall(r"(\w{64}): ", done["error"]) in ([], [purged]):
            return stage.must("P38", *words, "--give-up", code[1])
        if not advice:  # that is a breach, but the rest can still be judged
            stage.measure("P25", f"the exit code of `{' '.join(words[:2])}`, which names no remedy,", done["exit"], most=0)
        named = fnmatch.filter(cell.sizes(), advice[1] or advice[2] if advice else "markers/progress/*")
        if not named:
            return stage.must("P38", *words)
        for key in named:
            cell.lose(key)
