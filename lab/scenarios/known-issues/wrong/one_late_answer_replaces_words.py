"""Before the switch, a tag's creation is held up on its way to the legacy hub, while that tag is made, deleted, and made again with an answer that is held back. A deletion
then lands and loses its answer, and the first creation lands. Its message is replaced by that of the late answer. In the control, the deletion's answer arrives."""
hub = Legacy(); proxy = Proxy(hub.url); node = Node(proxy.url)
def message(repo, is_lost):
    assert node.create(repo) == 200; node.commit(repo, inline={"a.txt": b"a"})
    make = lambda words: call("POST", node.api(repo) + "/tag/main", {"tag": "v1", "message": words}, "ada")[0]
    delete = lambda: call("DELETE", node.api(repo) + "/tag/v1", None, "ada")[0]
    def held(words, has_landed):
        reached, release = threading.Event(), threading.Event()
        def hook(method, target, forward):
            if method == "POST" and "/tag/" in target and not reached.is_set(): answer = has_landed and forward(); reached.set(); release.wait(); return answer
        proxy.hook = hook; thread = threading.Thread(target=make, args=(words,)); thread.start(); assert reached.wait(30)
        return lambda: (release.set(), thread.join())
    finish_new = held("New", False); assert make("") == 200 == delete(); finish_old = held("Old", True)
    proxy.hook = lambda method, _, forward: forward() and js({"error": "Down"}, 500) if is_lost and method == "DELETE" else None
    assert (delete() != 200) == is_lost; finish_new(); finish_old()
    return json.loads(call("GET", node.api(repo) + "/refs?include_messages=1", None, "ada")[1])["tags"][0].get("message")
say("control:", message("ada/control", False))
words = message("ada/m", True)
verdict(words == "New", f"the new tag's message is {words}")
