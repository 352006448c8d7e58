"""While the migration runs, the legacy hub denies some repositories, and gives stale or empty lists for others (P32)."""
import http.server
import itertools
import json
import threading
import time
from urllib.parse import urlsplit

from wire import send

PROXY_PORT = 7002
LIES = ["denial", "stale refs", "empty refs", "short trees"]
LAST_WRITES = ["commit", "tag", "commit to a side branch"]


class Liar(http.server.ThreadingHTTPServer):
    """A proxy in front of the hub. `lies` has, for each repository, a lie and the refs that it once had."""
    daemon_threads, request_queue_size = True, 512

    def __init__(self, stage):
        super().__init__(("127.0.0.1", PROXY_PORT), Relay)
        self.stage, self.lies = stage, {}
        threading.Thread(target=self.serve_forever, daemon=True).start()

    def handle_error(self, *_):
        """Nodes are killed in the middle of their requests."""

    def falsify(self, path, body):
        """A status and a body in place of the hub's, or None."""
        for repo, (lie, old_refs) in list(self.lies.items()):
            if f"/{repo}/" not in path + "/" and f"/{repo}.git/" not in path:
                continue
            told = ((404, {"error": "Repository not found"}) if lie == "denial"
                    else (200, old_refs) if lie == "stale refs" and path.endswith("/refs")
                    else (200, {"branches": [], "tags": [], "converts": []}) if lie == "empty refs" and path.endswith("/refs")
                    else (200, json.loads(body)[:-1]) if lie == "short trees" and "/tree/" in path and body.startswith(b"[") else None)
            if told:
                self.stage.record.add(op="lie", repo=repo, lie=lie, path=path)
            return told

    def spoil(self, body):
        """What becomes of any other body."""
        return body


class Relay(http.server.BaseHTTPRequestHandler):
    protocol_version, disable_nagle_algorithm = "HTTP/1.1", True

    def log_message(self, *_):
        pass

    def read_body(self):
        body = self.rfile.read(int(self.headers.get("Content-Length", 0)))
        while self.headers.get("Transfer-Encoding") == "chunked":
            length = int(self.rfile.readline(), 16)
            body += self.rfile.read(length + 2)[:-2]
            if not length:
                break
        return body

    def relay(self):
        headers = {name: value for name, value in self.headers.items() if name.lower() != "transfer-encoding"}
        status, headers, body, _ = send(self.command, self.server.stage.estate.legacy + self.path, self.read_body() or None, headers)
        if told := self.server.falsify(urlsplit(self.path).path, body):
            status, body = told[0], json.dumps(told[1]).encode()
            headers = {"content-type": "application/json", **({"x-error-code": "RepoNotFound"} if status == 404 else {})}
        self.send_response_only(status or 502)
        for name, value in {"content-length": len(body), **{name.lower(): value for name, value in headers.items()}}.items():
            if name not in ("transfer-encoding", "connection"):
                self.send_header(name, value)
        self.end_headers()
        self.wfile.write(self.server.spoil(body) if self.command != "HEAD" else b"")

    do_GET = do_HEAD = do_POST = do_PUT = do_DELETE = relay


def play(stage):
    liar = Liar(stage)
    stage.estate.hub_for_nodes = f"http://127.0.0.1:{PROXY_PORT}"
    stage.open()
    owner = stage.owner("believer", "P32")
    lies = {f"ada/belied-{number}": (lie, write_history(owner, f"ada/belied-{number}", last)) for number, (lie, last) in enumerate(itertools.product(LIES, LAST_WRITES))}
    owner.read_all()

    liar.lies = lies
    stage.start_migration()
    with stage.meanwhile(stage.strike_a_node, stage.sweep):
        time.sleep(8)
    stage.must("P29", "migrate", "verify", expect=None, mentions=['"legacy_can_be_turned_off": false'])
    liar.lies = {}
    stage.start_migration()  # so that workers look again at once
    stage.await_switches(owner.holders)
    owner.read_all()

    stage.stop_load()
    stage.verify()
    stage.collect("--grace", "0s")
    owner.read_all(last=True)
    stage.read_back_load()


def write_history(owner, repo, last_write):
    """Gives the refs as they were before the last write."""
    api = f"/api/models/{repo}"
    assert owner.make(repo) and owner.save(repo, owner.weights(), by_branch=True) and owner.save(repo, owner.text(), by_branch=True)
    owner.attempt(repo, "POST", f"{api}/branch/side", {})
    old_refs = json.loads(owner.attempt(repo, "GET", f"{api}/refs").body)
    owner.save(repo, owner.weights(), branch="side" if "side" in last_write else "main", by_branch=True)
    if last_write == "tag" and owner.attempt(repo, "POST", f"{api}/tag/main", {"tag": "v1"}).status == 200:
        owner.saved.append(owner.saved[-1]._replace(rev="v1"))
    return old_refs
