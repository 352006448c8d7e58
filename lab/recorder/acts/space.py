"""Files are purged and repositories deleted, among relatives that stay. Their packs must go, and the cell must shrink to what the relatives took (P36)."""
import time

from disks import Cell

SIZE = 3_000_000


def play(stage):
    stage.open()
    stage.migrate()
    stage.strike_a_node()
    time.sleep(4)
    stage.close()
    owner, cell = stage.owner("tidy", "P36"), Cell(stage.estate)
    def settled_bytes():
        for _ in range(2):
            stage.collect("--grace", "0s", "--upload-timeout", "0s")
        return sum(cell.sizes().values())
    def save(repo, file):
        """Gives the size of each object that this adds to the cell."""
        earlier = cell.sizes()
        assert owner.save(repo, file)
        return {key: size for key, size in cell.sizes().items() if key not in earlier}
    before = settled_bytes()

    repos, relatives, doomed = [f"ada/tidy-{number}" for number in range(7)], {}, {}
    for repo in repos:
        assert owner.make(repo)
        doomed |= save(repo, owner.weights(SIZE))
        relatives |= save(repo, owner.file("kept", repo, SIZE))
        doomed |= save(repo, owner.weights(SIZE))
    packs = doomed.keys() & cell.large_objects()
    stage.measure("P36", "the number of packs that are to go", len(packs), least=2 * len(repos))
    with owner.noting(tolerated=[400]):
        assert not owner.upload(repos[0], owner.weights(SIZE), send_instead=owner.weights(SIZE).data)
    assert owner.duplicate(repos[0], "ada/tidy-copy") == 200 == owner.delete("ada/tidy-copy")
    for repo in repos[:2]:
        assert owner.remove(repo)
    for repo in repos[2:]:
        assert all(owner.purge(repo, file.etag) for file in owner.files_of(repo)[::2])
    stage.measure("P36", "the space that five relatives take", settled_bytes() - before, most=min(5 * SIZE, sum(relatives.values()) + SIZE // 10))
    stage.measure("P36", "the number of packs that removed files have left", len(packs & cell.large_objects()), most=0)
    stage.restart(stage.estate.nodes)
    owner.read_all()
    owner.read_all(last=True)
    for repo in repos[2:]:
        assert owner.remove(repo)
    stage.measure("P36", "the space that is left over", max(0, settled_bytes() - before), most=SIZE // 10)
