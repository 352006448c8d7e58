"""The legacy hub answers a stranger's page with a redirect to its login. With a cookie, the stranger then gets another answer from a gateway for a private
repository that has switched than for a missing one. The control is the hub itself, which answers both alike."""
hub = Legacy(); proxy = Proxy(hub.url); hub.create("ada/secret", private=True); node = Node(proxy.url); assert node.migrate() == 0
PAGES = ("/ada/secret", "/ada/absent"); proxy.hook = lambda method, target, forward: (302, {"Location": "/login"}, b"") if target in PAGES else None
def answers(site): return [call("GET", site.url + page, headers={"Cookie": "session=1"}, follow=False)[0] for page in PAGES]
assert answers(proxy) == [302, 302], "control"
private, missing = answers(node)
verdict(private == missing, f"the private name gets {private}, and the missing one {missing}")
