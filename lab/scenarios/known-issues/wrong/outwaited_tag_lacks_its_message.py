"""Before the switch, a tag's creation is held on its way to the legacy hub. Another writer outwaits it, and makes and deletes that tag.
The first then lands and gets a 503, and the tag has no message. The control is a creation that is not held."""
hub = Legacy(); proxy = Proxy(hub.url); node = Node(proxy.url); assert node.create("ada/m") == 200; node.commit("ada/m", inline={"f": b"1"})
def tag(name, message): return call("POST", node.api("ada/m") + "/tag/main", {"tag": name, "message": message}, "ada")[0]
def messages(): return {it["name"]: it.get("message") for it in json.loads(call("GET", node.api("ada/m") + "/refs?include_messages=1")[1])["tags"]}
assert tag("control", "New") == 200 and messages()["control"] == "New", "control"
held, go, answers = threading.Event(), threading.Event(), []
def hook(method, target, forward):
    if method == "POST" and "/tag/" in target and not held.is_set(): held.set(); go.wait(60)
proxy.hook = hook; writer = threading.Thread(target=lambda: answers.append(tag("v1", "New"))); writer.start(); assert held.wait(30)
assert tag("v1", "Old") == 200 == call("DELETE", node.api("ada/m") + "/tag/v1", None, "ada")[0]; go.set(); writer.join()
shown = messages().get("v1", "New")
verdict(shown == "New", f"the creation got {answers[0]} and landed, and its tag's message is {shown}")
