"""Before the switch, the legacy hub's answers to a tag's creation and to its deletion are both held back, while the tag is made again.
The new tag gets the message of the first. In the control, the deletion's answer arrives in time."""
hub = Legacy(); proxy = Proxy(hub.url); node = Node(proxy.url)
def message(repo, is_late):
    assert node.create(repo) == 200; node.commit(repo, inline={"a.txt": b"a"})
    make = lambda words: call("POST", node.api(repo) + "/tag/main", {"tag": "v1", "message": words}, "ada")[0]
    delete = lambda: call("DELETE", node.api(repo) + "/tag/v1", None, "ada")[0]
    def held(write):
        landed, release = threading.Event(), threading.Event()
        def hook(method, target, forward):
            if "/tag/" in target and not landed.is_set(): answer = forward(); landed.set(); release.wait(); return answer
        proxy.hook = hook; thread = threading.Thread(target=write); thread.start(); assert landed.wait(30)
        return lambda: (release.set(), thread.join())
    finish_old = held(lambda: make("Old")); finish_deletion = held(delete)
    if not is_late: finish_deletion()
    assert make("New") == 200; finish_deletion(); finish_old()
    return json.loads(call("GET", node.api(repo) + "/refs?include_messages=1", None, "ada")[1])["tags"][0].get("message")
assert message("ada/control", False) == "New", "control"
words = message("ada/m", True)
verdict(words == "New", f"the tag's message is {words}")
