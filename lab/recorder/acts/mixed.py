"""Nodes of two builds serve, migrate and collect side by side, while owners purge files and upload their relatives (P8, P9, P53)."""
import time


def play(stage):
    estate, options = stage.estate, stage.options
    estate.use(options.older or options.binaries)
    stage.open()
    owners = [stage.owner(f"mixer{number}", "P53") for number in range(4)]
    assert all(owner.make(f"ada/{owner.name}") for owner in owners)
    estate.use(options.binaries)
    with stage.meanwhile(*(lambda o=owner: change_things(o) for owner in owners)):
        for node, order in zip(estate.nodes, (["--no-switch"], [])):
            stage.restart([node])
            stage.must("P27", "migrate", "start", "--rate", "4MB/s", *order, node=node)
            for collector in estate.nodes * 2:
                stage.must("P53", "gc", "run", "--grace", "0s", node=collector)
                time.sleep(1)
        stage.must("P53", "backup", "create", f"{estate.folder}/backup", *estate.store)
        stage.restart([estate.nodes[-1], *estate.named("etcd"), *estate.named("disk")])
        stage.migrate()
    stage.stop_load()
    stage.verify()
    estate.kill("legacy")
    stage.collect("--grace", "0s")
    stage.restart(estate.nodes)
    for owner in owners:
        owner.read_all(last=True)
    stage.must("P53", "check", "--read-data")
    stage.read_back_load()


def change_things(owner):
    repo = f"ada/{owner.name}"
    owner.save(repo, owner.file(f"shared-{owner.serial // 60}", owner.unique(), 400_000))
    owner.work(repo)
    if files := owner.files_of(repo)[1:]:
        file = owner.rng.choice(files)
        owner.purge(repo, file.etag) if owner.rng.random() < .6 else owner.upload(repo, file)
