"""One client of the whole-file protocol. It never retries, and writes every request and its answer to the record."""
import base64
import collections
import contextlib
import http.client
import json
import os
import random
import re
import time
from urllib.parse import quote, urljoin, urlsplit

import content

PATIENCE = 45  # seconds, after which a request counts as unanswered
LIBRARY = {"User-Agent": "unknown/None; hf_hub/0.34.4; python/3.11.7"}
File = collections.namedtuple("File", "etag data inline")
Answer = collections.namedtuple("Answer", "status headers body whole")
now = time.monotonic  # one clock for every process of the machine


class Record:
    def __init__(self, path):
        self.path, self.fd = path, os.open(path, os.O_WRONLY | os.O_APPEND | os.O_CREAT, 0o644)
        self.phase = "seed"

    def add(self, **entry):
        os.write(self.fd, json.dumps({"phase": self.phase, **entry}).encode() + b"\n")

    @contextlib.contextmanager
    def timed(self, op, **entry):
        entry.update(op=op, t0=now())
        try:
            yield entry
        finally:
            self.add(**entry, t1=now())


def send(method, url, body=None, headers=(), stall=0):
    """Status 0 means that no answer came. `stall` is a pause in the middle of the request's body."""
    parts, headers = urlsplit(url), dict(headers)
    if isinstance(body, dict):
        body, headers = json.dumps(body).encode(), {"Content-Type": "application/json", **headers}
    if stall:
        def halves(data=body):
            yield data[:len(data) * 3 // 4]
            time.sleep(stall)
            yield data[len(data) * 3 // 4:]
        headers["Content-Length"], body = str(len(body)), halves()
    connection = http.client.HTTPConnection(parts.netloc, timeout=PATIENCE)
    try:
        connection.request(method, parts.path + ("?" + parts.query if parts.query else ""), body, headers)
        reply, pieces = connection.getresponse(), []
        try:
            while piece := reply.read1(1 << 20):
                pieces.append(piece)
            whole = method == "HEAD" or not reply.length
        except (OSError, http.client.HTTPException):
            whole = False
        return Answer(reply.status, reply.headers, b"".join(pieces), whole)
    except (OSError, http.client.HTTPException) as error:
        return Answer(0, {"X-Error-Message": repr(error), "Unsent": isinstance(error, ConnectionRefusedError)}, b"", False)
    finally:
        connection.close()


def blob(entry, lfs_key, git_key):
    return entry["lfs"][lfs_key] if entry.get("lfs") else entry[git_key]


class Client:
    def __init__(self, record, name, gateways, token="ada", seed=0):
        self.record, self.name, self.gateways, self.token = record, name, gateways, token
        self.rng, self.serial = random.Random(f"{seed}/{name}"), 0

    def unique(self):
        self.serial += 1
        return f"{self.name}-{self.serial}"

    def gateway(self):
        return self.rng.choice(self.gateways)

    def file(self, *recipe):
        data = content.make(recipe)
        file = File(content.etag(recipe, data), data, len(recipe) == 1)
        self.record.add(op="content", etag=file.etag, recipe=recipe)
        return file

    def op(self, op, **entry):
        return self.record.timed(op, who=self.name, token=self.token, **entry)

    def ask(self, entry, method, url, body=None, headers=(), follow=None, stall=0):
        """Sends a request, follows the redirects that `follow` accepts, and notes the outcome in `entry`."""
        if url.startswith("/"):
            url, headers = self.gateway() + url, {**({"Authorization": "Bearer " + self.token} if self.token else {}), **dict(headers)}
        while True:
            entry.setdefault("ports", []).append(urlsplit(url).port)
            answer = send(method, url, body, headers, stall)
            if not (follow and 300 < answer.status < 400 and follow(answer)):
                break
            url = urljoin(url, answer.headers["Location"])
            if now() > entry["t0"] + PATIENCE:
                answer = Answer(0, {"X-Error-Message": "redirected until the client gave up"}, b"", False)
                break
        entry["status"] = answer.status
        if not 200 <= answer.status < 400:
            entry.update(code=answer.headers.get("X-Error-Code"), unsent=bool(answer.headers.get("Unsent")), request=answer.headers.get("X-Request-Id"),
                         error=(answer.headers.get("X-Error-Message") or answer.body.decode(errors="replace"))[:300])
            time.sleep(.1 if not answer.status else 0)
        return answer

    def json(self, entry, method, url, body=None, headers=()):
        answer = self.ask(entry, method, url, body, headers)
        if answer.status == 200 and not answer.whole:
            entry.update(status=0, error="the reply broke off")
        return json.loads(answer.body) if entry["status"] == 200 else None

    def pages(self, entry, url):
        items = []
        while url:
            answer = self.ask(entry, "GET", url)
            if answer.status != 200 or not answer.whole:
                entry["status"] *= answer.whole
                return None
            items += json.loads(answer.body)
            following = re.search(r"<https?://[^/]*([^>]*)>; rel=\"next\"", answer.headers.get("Link", ""))
            url = following and following[1]
        return items

    # Files by their hash.

    def batch(self, op, operation, repo, etag, size):
        """The batch's actions, or None. The entry's `has` is whether the hub said that it has the file."""
        with self.op(op, repo=repo, etag=etag, size=size) as entry:
            request = {"operation": operation, "transfers": ["basic"], "objects": [{"oid": etag, "size": size}]}
            if reply := self.json(entry, "POST", f"/{repo}.git/info/lfs/objects/batch", request, {"Accept": "application/vnd.git-lfs+json"}):
                found = reply["objects"][0]
                if error := found.get("error"):
                    if operation == "download" and error["code"] in (404, 410):
                        entry["has"] = False
                    else:
                        entry.update(status=error["code"], error=error["message"][:300])
                    return None
                actions = found.get("actions") or {}
                entry["has"] = operation == "download" or "upload" not in actions
                return actions

    def anywhere(self, url):
        """The same signed URL, on any of this client's gateways."""
        return self.gateway() + re.sub(r"^https?://[^/]*", "", url)

    def upload(self, repo, file, stall=0, send_instead=None):
        since, actions = now(), self.batch("offer", "upload", repo, file.etag, len(file.data))
        if actions is None or "upload" not in actions:
            return actions is not None
        with self.op("false-put" if send_instead else "put", repo=repo, etag=file.etag, size=len(file.data), since=since, stall=stall) as entry:
            self.ask(entry, "PUT", self.anywhere(actions["upload"]["href"]), send_instead or file.data, actions["upload"].get("header") or (), stall=stall)
        if entry["status"] == 200 and "verify" in actions:
            with self.op("confirm", repo=repo, etag=file.etag, since=since) as entry:
                self.ask(entry, "POST", self.anywhere(actions["verify"]["href"]), {"oid": file.etag, "size": len(file.data)}, actions["verify"].get("header") or ())
        return entry["status"] == 200

    def locate(self, repo, etag, size):
        """What `download` needs, or None."""
        since, actions = now(), self.batch("locate", "download", repo, etag, size)
        return actions and dict(repo=repo, etag=etag, size=size, url=actions["download"]["href"], since=since)

    def fetch(self, repo, etag, size, ranged=False):
        if ticket := self.locate(repo, etag, size):
            self.download(ticket, ranged)
        return ticket

    def download(self, ticket, ranged=False):
        size, rng, asked, header = ticket["size"], self.rng, None, {}
        if ranged:
            def some(low, high):
                first = rng.randrange(low, high)
                return [first, min(high - 1, first + int(2 ** rng.uniform(0, 21)) - 1)]
            form, asked = rng.choice(["plain", "plain", "past", "open", "suffix", "two"]), [some(0, size)]
            if form == "two" and size > 1000:
                asked = [some(0, size // 2 - 200), some(size // 2, size)]
            elif form in ("past", "open", "suffix"):
                asked = [[max(asked[0][0], size - 2_000_000), size - 1]]
            first = asked[0][0]
            spelt = {"past": f"{first}-{size + 99}", "open": f"{first}-", "suffix": f"-{size - first}"}.get(form, ",".join(f"{a}-{b}" for a, b in asked))
            header = {"Range": "bytes=" + spelt}
        with self.op("download", asked=asked, **{k: v for k, v in ticket.items() if k != "url"}) as entry:
            answer = self.ask(entry, "GET", self.anywhere(ticket["url"]), None, header, follow=bool)
            if answer.status in (200, 206):
                entry.update(whole=answer.whole, parts=[[*span, len(data), content.digest(data)] for span, data in parts_of(answer, size)])

    def purge(self, repo, etag):
        return self.ask_to_purge(repo, etag) == 200

    def ask_to_purge(self, repo, etag):
        with self.op("purge", repo=repo, etag=etag) as entry:
            return self.ask(entry, "POST", f"/api/models/{repo}/lfs-files/batch", {"deletions": {"sha": [etag], "rewriteHistory": False}}).status

    def listing(self, repo, watched):
        with self.op("listing", repo=repo, watched=watched) as entry:
            if (items := self.pages(entry, f"/api/models/{repo}/lfs-files")) is not None:
                entry["etags"] = [item["fileOid"] for item in items if item["fileOid"] in watched]

    def give(self, source, repo, file):
        with self.op("give", source=source, repo=repo, etag=file.etag, size=len(file.data)) as entry:
            request = {"target": {"type": "model", "name": repo}, "files": [{"sha256": file.etag, "filename": "given.bin"}]}
            reply = self.json(entry, "POST", f"/api/models/{source}/lfs-files/duplicate", request)
            if reply and reply.get("failed"):
                entry.update(status=404, error=json.dumps(reply["failed"])[:300])
        return entry["status"] == 200

    # Paths, commits and refs.

    def commit(self, repo, branch, changes, parent=None, title=None, outcome=None):
        """`changes` maps each path to a File, or to None to delete it. The entry `outcome` is told how it ended."""
        title = title or self.unique()
        lines = [("header", {"summary": title, **({"parentCommit": parent} if parent else {})})]
        for path, file in changes.items():
            lines.append(("deletedFile", {"path": path}) if file is None
                         else ("file", {"path": path, "encoding": "base64", "content": base64.b64encode(file.data).decode()}) if file.inline
                         else ("lfsFile", {"path": path, "algo": "sha256", "oid": file.etag, "size": len(file.data)}))
        body = "".join(json.dumps({"key": key, "value": value}) + "\n" for key, value in lines).encode()
        with self.op("commit", repo=repo, rev=branch, title=title, parent=parent, changes={p: f and f.etag for p, f in changes.items()}) as entry:
            if reply := self.json(entry, "POST", f"/api/models/{repo}/commit/{branch}", body, {"Content-Type": "application/x-ndjson"}):
                entry["commit"] = reply["commitOid"]
        if outcome:
            outcome.update({name: entry.get(name) for name in ("status", "ports", "unsent", "error", "commit")})
        return entry.get("commit")

    def resolve(self, repo, rev, path, method="HEAD", library=False):
        since = now()
        with self.op("resolve", repo=repo, rev=rev, path=path, library=library) as entry:
            answer = self.ask(entry, method, f"/{repo}/resolve/{rev}/{quote(path)}", None, LIBRARY if library else (), follow=lambda a: "X-Linked-Etag" not in a.headers)
            if answer.status == 302:
                etag, size = answer.headers["X-Linked-Etag"].strip('"'), int(answer.headers["X-Linked-Size"])
                entry.update(commit=answer.headers["X-Repo-Commit"], files={path: etag}, size=size)
                return dict(repo=repo, etag=etag, size=size, url=answer.headers["Location"], since=since)
            if entry.get("code") == "EntryNotFound":
                entry.update(commit=answer.headers.get("X-Repo-Commit"), files={path: None})

    def revision(self, repo, rev, **more):
        with self.op("revision", repo=repo, rev=rev, **more) as entry:
            if reply := self.json(entry, "GET", f"/api/models/{repo}/revision/{rev}?blobs=true"):
                entry.update(commit=reply["sha"], complete=True, files={s["rfilename"]: blob(s, "sha256", "blobId") for s in reply["siblings"]})
                return reply

    def tree(self, repo, rev):
        with self.op("tree", repo=repo, rev=rev) as entry:
            if (items := self.pages(entry, f"/api/models/{repo}/tree/{rev}?recursive=true&limit=2")) is not None:
                entry.update(complete=True, files={i["path"]: blob(i, "oid", "oid") for i in items if i["type"] == "file"})

    def paths(self, repo, rev, paths):
        with self.op("paths", repo=repo, rev=rev) as entry:
            if (items := self.json(entry, "POST", f"/api/models/{repo}/paths-info/{rev}", {"paths": paths})) is not None:
                entry["files"] = {**dict.fromkeys(paths), **{i["path"]: blob(i, "oid", "oid") for i in items}}

    def log(self, repo, rev, page=1000):
        with self.op("log", repo=repo, rev=rev) as entry:
            if items := self.pages(entry, f"/api/models/{repo}/commits/{rev}?limit={page}"):
                entry.update(commit=items[0]["id"], files={}, log=[[i["id"], i["title"]] for i in reversed(items)])
        return entry.get("log")

    def refs(self, repo):
        with self.op("refs", repo=repo) as entry:
            if reply := self.json(entry, "GET", f"/api/models/{repo}/refs"):
                entry["refs"] = {r["name"]: r["targetCommit"] for r in reply["branches"] + reply["tags"]}
        return entry.get("refs", {})

    def make_ref(self, repo, name, commit):
        """A name that starts with `v` is a tag."""
        path, body = (f"tag/{commit}", {"tag": name}) if name[0] == "v" else (f"branch/{name}", {"startingPoint": commit})
        with self.op("make-ref", repo=repo, rev=name, target=commit) as entry:
            self.ask(entry, "POST", f"/api/models/{repo}/{path}", body)

    def drop_ref(self, repo, name):
        with self.op("drop-ref", repo=repo, rev=name) as entry:
            self.ask(entry, "DELETE", f"/api/models/{repo}/{'tag' if name[0] == 'v' else 'branch'}/{name}")

    # Repositories.

    def create(self, repo, private=True):
        owner, name = repo.split("/")
        with self.op("create", repo=repo) as entry:
            return self.ask(entry, "POST", "/api/repos/create", {"name": name, "organization": owner, "private": private}).status

    def delete(self, repo):
        owner, name = repo.split("/")
        with self.op("delete", repo=repo) as entry:
            return self.ask(entry, "DELETE", "/api/repos/delete", {"name": name, "organization": owner}).status

    def duplicate(self, source, repo, **more):
        with self.op("duplicate", source=source, repo=repo, **more) as entry:
            return self.ask(entry, "POST", f"/api/models/{source}/duplicate", {"repository": repo, "private": True}).status


def parts_of(answer, size):
    """Each ((first, last, total), bytes) that a download carried, as far as it came."""
    def span(text):
        return tuple(map(int, re.search(r"bytes (\d+)-(\d+)/(\d+)", text).groups()))
    if answer.status == 200:
        return [((0, size - 1, size), answer.body)]
    if not (boundary := re.search(r"boundary=(\S+)", answer.headers.get("Content-Type", ""))):
        return [(span(answer.headers["Content-Range"]), answer.body)]
    parts = [part.partition(b"\r\n\r\n") for part in answer.body.split(b"\r\n--" + boundary[1].encode())[1:-1]]
    return [(span(head.decode()), data) for head, _, data in parts]
