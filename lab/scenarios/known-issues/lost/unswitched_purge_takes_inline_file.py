"""saved: before the switch, purging an object that `main` does not use takes an inline file of the same bytes with it.

Ada moves a small file from LFS to a new path, where it goes inline, and purges the object. A refusal would be fine.
The control does the same after the switch."""
hub = Legacy(); node = Node(hub.url); text = b'{"vocab": ["a", "b"]}\n' * 500
def survives(repo):
    node.commit(repo, {"old.json": text}); node.commit(repo, inline={"new.json": text}, delete=["old.json"])
    call("POST", node.api(repo) + "/lfs-files/batch", {"deletions": {"sha": [sha(text)]}}, "ada")
    return node.get(repo, "new.json") == (200, text)
assert node.create("ada/early") == node.create("ada/late") == 200
early = survives("ada/early")
assert node.migrate() == 0 and survives("ada/late"), "the control failed"
verdict(early, f"the inline file survived the purge of its unused twin: {early}")
