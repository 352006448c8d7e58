"""ada deletes her repository through a gateway before its switch. The legacy hub does it, but its answer is lost, so she gets a 503. She makes the name again, and deletes that with a 200.
A download URL of the first repository is still served. With CONTROL=1 the answer is not lost."""
hub = Legacy(); hub.create("bob/other", "bob"); hub.create("ada/m", private=True); proxy = Proxy(hub.url); node = Node(proxy.url); data = rnd(150_000, 1)
node.commit("ada/m", {"a.bin": data}); assert node.migrate("--no-switch") == 0
url = urljoin(node.url, call("GET", node.url + "/ada/m/resolve/main/a.bin", None, "ada", follow=False)[2]["Location"]); assert call("GET", url)[:2] == (200, data)
delete = lambda: call("DELETE", node.url + "/api/repos/delete", {"name": "m", "organization": "ada"}, "ada")[0]
def lose(method, target, forward):
    if method == "DELETE": forward(); return 502, {}, b""
if not os.environ.get("CONTROL"): proxy.hook = lose
say("deletion", delete()); proxy.hook = lambda *a: None
assert node.create("ada/m") == 200; say("after the creation", call("GET", url)[0]); assert delete() == 200; time.sleep(15)
status, body, _ = call("GET", url); node.cli("migrate", "status"); verdict(body != data, f"15 s after the acknowledged deletion, the old URL gets {status}")
