#!/usr/bin/env python3
"""Records what clients send and get back while nodes fail under load, and judges the record against docs/reference/promises.md.

    TESSERA_TOOLS=DIR python3 check.py BIN_DIR --seed N [--embedded | --disks] [--acts NAME...] [--out DIR]

It needs root, `unshare`, `nft` and loop devices. It exits with 0 only if every promise held, each act did enough, and the judges caught each
wrong answer that was then planted in a copy of the record. It exits with 3 if known issues alone were in the way. README.md says more.
"""
import argparse
import os
import subprocess
import sys
import tempfile

import programs
import stage
import verdict
from acts import (absentees, addresses, attacks, buckets, cells, clones, copies, crowds, cuts, damage, disasters, full, guards, impostors, keepers, lies, load, locks, losses, markers, members, memory,
                  mistakes, mixed, names, newcomers, oddities, parts, power, prunes, pushes, readings, refusals, regroups, rejoins, renames, rescues, restores, resumes,
                  rights, shortages, space, splits, takeover, teams, undeletes, upgrade, zones)

SHORT_ACTS = {act.__name__.removeprefix("acts."): act.play
              for act in (names, oddities, lies, rescues, rights, damage, cuts, power, restores, mistakes, clones, full, attacks, memory, upgrade,
                          mixed, markers, copies, rejoins, refusals, space, members, readings, newcomers, buckets, pushes, takeover, cells, crowds, parts,
                          resumes, prunes, undeletes, renames, regroups, addresses, splits, losses, impostors, absentees, locks, shortages, teams, zones, keepers,
                          guards, disasters)}
ACTS = ["load", *SHORT_ACTS]
LEFT_OUT = {("clones", "cluster"): "only the embedded store has one disk to clone", ("rejoins", "embedded"): "only the cluster has etcd members",
            ("regroups", "embedded"): "only the cluster has etcd groups", ("addresses", "embedded"): "only the cluster has etcd members",
            **{("cells", store): "its cells are MinIO servers, and torture has two cells of Ceph" for store in ("cluster", "disks")},
            **{(act, store): "it needs --disks" for act in ("losses", "impostors", "absentees", "locks", "shortages", "zones", "keepers", "disasters") for store in ("embedded", "cluster")},
            ("clones", "disks"): "`impostors` clones disks", ("full", "disks"): "`shortages` fills disks", ("markers", "disks"): "it knows only a bucket's markers"}


def parse_options():
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.add_argument("binaries", type=os.path.abspath, help="the folder with tessera and tessera-lab")
    parser.add_argument("--seed", type=int, default=1)
    store = parser.add_mutually_exclusive_group()
    store.add_argument("--disks", action="store_true", help="six of Tessera's own disk servers, and no Ceph")
    store.add_argument("--embedded", action="store_true", help="three nodes on SQLite and a directory, and not on etcd and Ceph")
    parser.add_argument("--acts", nargs="+", choices=ACTS, default=ACTS, metavar="NAME", help=f"some of: {', '.join(ACTS)} [default: all]")
    parser.add_argument("--older", type=os.path.abspath, help="the binaries that `upgrade`, `mixed` and `regroups` begin with [default: the same]")
    parser.add_argument("--out", type=os.path.abspath, help="where to keep the records and the logs [default: a new temporary folder]")
    parser.add_argument("--inside", help=argparse.SUPPRESS)
    long_act = parser.add_argument_group("for the act `load`")
    long_act.add_argument("--seconds", type=int, default=150, help="how long the load lasts; under about 120 there may be too few faults")
    long_act.add_argument("--stint", type=float, default=2, help="seconds between the end of one switch and the order for the next")
    long_act.add_argument("--calm", type=float, default=.15, help="the share of the load that comes before the first fault, in which no failure is excused")
    long_act.add_argument("--git", action="store_true", help="the legacy hub keeps its repositories in real git")
    options = parser.parse_args()
    if not os.path.isdir(programs.TOOLS):
        parser.error("TESSERA_TOOLS must name the folder of tools that `cargo xtask setup` fetches")
    if options.out and not options.inside and os.path.exists(options.out) and os.listdir(options.out):
        parser.error(f"{options.out} is not empty")
    return options


def record(act, out):
    """In namespaces of its own, the firewall touches nobody else, and no process or mount outlives the act. The shell reaps orphans."""
    os.makedirs(out)
    with tempfile.TemporaryDirectory(prefix="estate-") as folder:
        return subprocess.run(["unshare", "--net", "--pid", "--fork", "--kill-child", "--mount-proc", "sh", "-c", 'ip link set lo up && "$@"; exit $?', "sh",
                               sys.executable, *sys.argv, "--acts", act, "--out", out, "--inside", folder]).returncode


def main():
    options = parse_options()
    if options.inside:
        (act,) = options.acts
        return load.run(options, options.inside) if act == "load" else stage.run(act, SHORT_ACTS[act], options, options.inside)
    out, summary, codes = options.out or tempfile.mkdtemp(prefix="promises-"), [], {verdict.PASSED}
    for act in options.acts:
        if reason := LEFT_OUT.get((act, "embedded" if options.embedded else "disks" if options.disks else "cluster")):
            summary.append(f"{act}: left out, since {reason}")
            continue
        print(f"\n== {act}", flush=True)
        crashed = record(act, f"{out}/{act}")
        code, line = verdict.pronounce(f"{out}/{act}/record.jsonl")
        codes.add(verdict.FAILED if crashed else code)
        summary.append(f"{act}: {line}" + "; THE RECORDER BROKE OFF" * bool(crashed))
    print(f"\n== The records and the logs are in {out}", *summary, sep="\n")
    return verdict.FAILED if verdict.FAILED in codes else max(codes)


if __name__ == "__main__":
    sys.exit(main())
