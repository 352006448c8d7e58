"""Before the switch, a tag's deletion and then a creation are slow on their way to the legacy hub, while that tag is made, deleted and made again. The slow deletion lands and loses its answer,
and the slow creation lands and is acknowledged. The tag shows the deleted tag's words. In the control, the deletion's answer arrives."""
hub = Legacy(); proxy = Proxy(hub.url); node = Node(proxy.url)
def message(repo, is_lost):
    hub.create(repo); statuses = []
    make = lambda words: call("POST", node.api(repo) + "/tag/main", {"tag": "v1", "message": words}, "ada")[0]
    delete = lambda: call("DELETE", node.api(repo) + "/tag/v1", None, "ada")[0]
    def slow(write, is_lost=False):
        reached, release = threading.Event(), threading.Event()
        def hook(method, target, forward):
            if "/tag/" in target and not reached.is_set(): reached.set(); release.wait(); return is_lost and forward() and js({"error": "Down"}, 500)
        proxy.hook = hook; thread = threading.Thread(target=lambda: statuses.append(write())); thread.start(); assert reached.wait(30)
        return lambda: (release.set(), thread.join())
    finish_deletion = slow(delete, is_lost); finish_new = slow(lambda: make("New"))
    assert make("") == delete() == make("Old") == 200; finish_deletion(); finish_new()
    return json.loads(call("GET", node.api(repo) + "/refs?include_messages=1", None, "ada")[1])["tags"][0].get("message"), statuses[1]
assert message("ada/control", False) == ("New", 200), "control"
words, status = message("ada/m", True)
verdict(words == "New" or status != 200, f"the creation with the words New got {status}, and the tag's message is {words}")
