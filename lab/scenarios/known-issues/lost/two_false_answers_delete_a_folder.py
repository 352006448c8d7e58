"""Before the switch, a gateway looks twice for a folder in a new file's way. In a tree of several pages, both looks are by `paths-info`.
If a git hub falsely answers both with nothing, the file `runs` replaces the folder `runs/`, which stays in the history. In the control, one answer is false."""
hub = GitLegacy("--page-size=1"); proxy = Proxy(hub.url); node = Node(proxy.url)
def keeps_folder(repo, false_answers):
    hub.create(repo); hub.commit(repo, inline={"runs/a": b"a", "b": b"b"}); lies = [js([])] * false_answers
    proxy.hook = lambda method, target, forward: lies.pop() if "/paths-info/" in target and lies else None
    try: node.commit(repo, inline={"runs": b"file"})
    except AssertionError: pass
    return hub.get(repo, "runs/a")[0] == 200
assert keeps_folder("ada/control", 1), "control"
is_kept = keeps_folder("ada/m", 2)
verdict(is_kept, f"the folder is still there: {is_kept}")
