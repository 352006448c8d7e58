"""These are the requests of huggingface_hub 1.2 with Xet off, whose threads share their cookies. One thread sends a HEAD, the path is overwritten, and a second thread sends a HEAD too.
The first thread's GET is then given the newer version, which it names after its own HEAD. In the control the release is 1.8."""
import http.cookiejar, urllib.error, urllib.request
node = Node()
def first_threads_get(release):
    repo, versions = f"ada/m{release}", [rnd(17 << 20, 1), rnd(17 << 20, 2)]; node.create(repo, ADMIN)
    class Stay(urllib.request.HTTPRedirectHandler):
        def redirect_request(self, *_): return None
    process = urllib.request.build_opener(urllib.request.ProxyHandler({}), Stay, urllib.request.HTTPCookieProcessor(http.cookiejar.CookieJar()))
    def ask(method):
        headers = {"User-Agent": f"hf_hub/{release}", "Authorization": f"Bearer {ADMIN}"}
        try: return process.open(urllib.request.Request(f"{node.url}/{repo}/resolve/main/w.bin", headers=headers, method=method), timeout=60).status
        except urllib.error.HTTPError as reply: return reply.code
    for version in versions: node.commit(repo, {"w.bin": version}, tok=ADMIN); assert ask("HEAD") == 302
    return ask("GET")
assert (control := first_threads_get("1.8.0")) != 302, control
verdict((status := first_threads_get("1.2.0")) != 302, f"the GET got {status}")
