"""A URL that the legacy hub signed is known to be a purged file's only by its ETag. If that is not the file's SHA-256, a gateway goes on passing the file.
In the control, it is the SHA-256."""
hub = Legacy(); proxy = Proxy(hub.url); secret = rnd(100_000, 1); hub.create("ada/m"); hub.commit("ada/m", {"w.bin": secret}); node = Node(proxy.url)
url = urljoin(hub.url, call("GET", hub.url + "/ada/m/resolve/main/w.bin", follow=False)[2]["Location"]).replace(hub.url, node.url)
assert node.migrate() == 0; node.purge("ada/m", secret); assert call("GET", url)[0] == 410, "control"
def with_md5(method, target, forward):
    if target.startswith("/storage/"): status, _, body = forward(); return status, {"ETag": f'"{hashlib.md5(body).hexdigest()}"'}, body
proxy.hook = with_md5; status, body, _ = call("GET", url)
verdict(body != secret, f"after the purge, the URL gets {status}")
