"""A worker is killed, stopped or frozen in the middle of a long file. Whoever takes the job must go on from what was saved (P28).

A worker may read about 100 MiB ahead of what it has saved, so the strike waits until it has read more than that.
"""
from estate import until

SIZE, STRUCK_AFTER = 170_000_000, 120_000_000


def play(stage):
    stage.open()
    estate, owner = stage.estate, stage.owner("patient", "P28")
    strikes = {f"ada/{kind}": kind for kind in ("kill", "term", "pause")}
    with owner.at_hub():
        for repo in strikes:
            assert owner.make(repo) and owner.save(repo, owner.weights(SIZE))
    def growth(name):
        """Gives a function that says how far each node's counter has risen since now."""
        before = {node: estate.metric(node, name) for node in estate.nodes}
        return lambda: {node: estate.metric(node, name) - count for node, count in before.items()}
    for repo, kind in strikes.items():
        stage.restart(estate.nodes)  # so that the counters begin at zero, as those of a node that is killed will
        copied, resumed = growth("tessera_migration_copied_bytes_total"), growth("tessera_migration_resumed_bytes_total")
        stage.must("P27", "migrate", "start", "--rate", "12MB/s", "--repository", f"models/{repo}")
        until("a worker is far into the file", lambda: max(copied().values()) > STRUCK_AFTER)
        stage.faults.strike(kind, max(estate.nodes, key=copied().get), 6)
        stage.must("P27", "migrate", "wait", "--timeout", "80s")
        # Nobody can take the job of a worker that is frozen with SQLite's lock. It then goes on itself, and must read no byte twice.
        kept_its_job = kind == "pause" and estate.embedded and SIZE <= max(copied().values()) == sum(copied().values()) < SIZE + 1000  # with its small files
        stage.measure("P28", "the part of a long copy that was not made again", STRUCK_AFTER if kept_its_job else sum(resumed().values()), least=1)
    stage.migrate()
    stage.stop_load()
    stage.verify()
    estate.kill("legacy")
    stage.collect("--grace", "0s")
    owner.read_all(last=True)
    stage.read_back_load()
