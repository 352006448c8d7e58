"""The legacy hub denies a repository, so our copy is set aside. A creation of that name is rightly refused, but with the 409 that means
"it exists", which `create_repo(exist_ok=True)` takes for success. The next request about the repository gets a 404."""
hub = Legacy(); hub.create("ada/m"); hub.create("ada/other"); node = Node(hub.url)
node.cli("migrate", "start", "--no-switch", show=False); assert node.cli("migrate", "wait", "--timeout", "60s")[0] == 0
assert call("DELETE", hub.url + "/api/repos/delete", {"name": "m", "organization": "ada"}, "ada")[0] == 200
created, found = node.create("ada/m"), call("GET", node.api("ada/m"), None, "ada")[0]
verdict((created, found) != (409, 404), f"the creation got {created}, and a look at the repository {found}")
