"""Before the switch, a deletion of a tag fails on its way to the legacy hub. The tag is then made, and the hub's answer is held back while the tag is deleted and made again.
The new tag gets the message of the first. In the control, no deletion has failed."""
hub = Legacy(); proxy = Proxy(hub.url); node = Node(proxy.url)
def message(repo, has_failed):
    assert node.create(repo) == 200; node.commit(repo, inline={"a.txt": b"a"}); landed, release = threading.Event(), threading.Event()
    make = lambda words: call("POST", node.api(repo) + "/tag/main", {"tag": "v1", "message": words}, "ada")[0]
    delete = lambda: call("DELETE", node.api(repo) + "/tag/v1", None, "ada")[0]
    assert make("") == 200
    if has_failed: proxy.hook = lambda method, *_: js({"error": "Down"}, 500) if method == "DELETE" else None; assert delete() != 200
    def late(method, target, forward):
        if method == "POST" and "/tag/" in target and not landed.is_set(): answer = forward(); landed.set(); release.wait(); return answer
    proxy.hook = late; assert delete() == 200
    first = threading.Thread(target=make, args=("Old",)); first.start(); assert landed.wait(30)
    assert delete() == 200 == make("New"); release.set(); first.join()
    return json.loads(call("GET", node.api(repo) + "/refs?include_messages=1", None, "ada")[1])["tags"][0].get("message")
assert message("ada/control", False) == "New", "control"
words = message("ada/m", True)
verdict(words == "New", f"the new tag's message is {words}")
