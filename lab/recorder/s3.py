"""A client of S3 that never retries, and writes every request and its answer to the record. `keys.py` judges it.

A key's value is the SHA-256 of its bytes.
"""

import hashlib
import hmac
import json
import re
import time
from collections.abc import Mapping
from typing import Any
from urllib.parse import quote, urlsplit

import content
from wire import Answer, Client, File, Record, send

Entry = dict[str, Any]
PORT_OFFSET = 1000  # of a node's S3 address from its gateway's
PART = 5 << 20


def md5(data: bytes) -> str:
    return hashlib.md5(data).hexdigest()


def signed(method: str, url: str, headers: Mapping[str, str], body: bytes, credentials: tuple[str, str]) -> dict[str, str]:
    """The headers with a signature of version 4. The URL must be encoded already, and each parameter must have its `=`."""
    parts, moment = urlsplit(url), time.strftime("%Y%m%dT%H%M%SZ", time.gmtime())
    every = dict(sorted({**headers, "host": parts.netloc, "x-amz-date": moment, "x-amz-content-sha256": content.digest(body)}.items()))
    query = "&".join(sorted(parts.query.split("&"), key=lambda pair: pair.split("=")))
    lines = [method, parts.path, query, *(f"{name}:{value}" for name, value in every.items()), "", ";".join(every), content.digest(body)]
    scope, key = [moment[:8], "us-east-1", "s3", "aws4_request"], f"AWS4{credentials[1]}".encode()
    for text in [*scope, "\n".join(["AWS4-HMAC-SHA256", moment, "/".join(scope), content.digest("\n".join(lines).encode())])]:
        key = hmac.digest(key, text.encode(), "sha256")
    fields = f"Credential={'/'.join([credentials[0], *scope])}, SignedHeaders={';'.join(every)}, Signature={key.hex()}"
    return {**every, "authorization": f"AWS4-HMAC-SHA256 {fields}"}


def tagged(name: str, xml: bytes) -> list[str]:
    return [text.replace("&quot;", "").strip('"') for text in re.findall(f"<{name}>(.*?)</{name}>", xml.decode(errors="replace"))]


class BucketClient(Client):
    """It uses one bucket of Ada's, by S3 and as the repository that the bucket is."""

    def __init__(self, record: Record, name: str, gateways: list[str], seed: int, bucket: str, credentials: tuple[str, str], token: str):
        super().__init__(record, name, gateways, token, seed)
        self.bucket, self.repo, self.credentials = bucket, f"ada/{bucket}.s3", credentials

    def key_op(self, op: str, **entry: Any) -> Any:
        return self.op(op, repo=self.repo, **entry)

    def call(self, entry: Entry, method: str, target: str, body: bytes = b"", headers: Mapping[str, str] = {}) -> Answer:
        """An error in the body of a 200, as a slow completion or copy may give, leaves the outcome unknown."""
        port = urlsplit(self.gateway()).port or 0
        url = f"http://127.0.0.1:{port + PORT_OFFSET}/{self.bucket}{target}"
        answer = send(method, url, body, signed(method, url, headers, body, self.credentials))
        entry.setdefault("ports", []).append(port)
        entry["status"] = 200 if answer.status == 204 else answer.status
        is_object = method in ("GET", "HEAD") and "?" not in target
        if answer.status == 200 and not is_object and (not answer.whole or tagged("Code", answer.body)):
            entry["status"] = 0
        if entry["status"] not in (200, 206):
            error = answer.headers.get("X-Error-Message") or answer.body.decode(errors="replace")
            entry.update(code=next(iter(tagged("Code", answer.body)), None), unsent=bool(answer.headers.get("Unsent")), error=error[:400])
            time.sleep(0.1 * (not answer.status))
        return answer

    def make_bucket(self) -> bool:
        with self.key_op("make-bucket") as entry:
            self.call(entry, "PUT", "")
        return entry["status"] == 200

    # Writes. Each says whether it was acknowledged.

    def put(self, key: str, file: File, if_etag: str | None = None, if_absent: bool = False) -> bool:
        headers = {"if-match": f'"{if_etag}"'} if if_etag else {"if-none-match": "*"} if if_absent else {}
        with self.key_op("key-write", key=key, value=file.etag, s3_etag=md5(file.data), if_etag=if_etag, if_absent=if_absent) as entry:
            self.call(entry, "PUT", f"/{quote(key)}", file.data, headers)
        return entry["status"] == 200

    def put_in_parts(self, key: str, file: File) -> bool:
        """The parts go in any order, and the first is sent with other bytes beforehand."""
        parts = [file.data[start : start + PART] for start in range(0, len(file.data), PART)]
        with self.key_op("key-step", key=key) as entry:
            begun = self.call(entry, "POST", f"/{quote(key)}?uploads=")
        if entry["status"] != 200:
            return False
        upload = "uploadId=" + quote(tagged("UploadId", begun.body)[0], safe="")
        for number, part in [(1, parts[-1]), *self.rng.sample(list(enumerate(parts, 1)), len(parts))]:
            with self.key_op("key-step", key=key) as entry:
                self.call(entry, "PUT", f"/{quote(key)}?partNumber={number}&{upload}", part)
            if entry["status"] != 200:
                return False
        listed = "".join(f"<Part><PartNumber>{n}</PartNumber><ETag>{md5(part)}</ETag></Part>" for n, part in enumerate(parts, 1))
        s3_etag = md5(b"".join(bytes.fromhex(md5(part)) for part in parts)) + f"-{len(parts)}"
        with self.key_op("key-write", key=key, value=file.etag, s3_etag=s3_etag, parts=len(parts)) as entry:
            self.call(entry, "POST", f"/{quote(key)}?{upload}", f"<CompleteMultipartUpload>{listed}</CompleteMultipartUpload>".encode())
        return entry["status"] == 200

    def copy(self, source: str, key: str, file: File) -> bool:
        """Nobody else writes to `source`, which has this file."""
        with self.key_op("key-write", key=key, value=file.etag, s3_etag=md5(file.data), source=source) as entry:
            self.call(entry, "PUT", f"/{quote(key)}", headers={"x-amz-copy-source": f"/{self.bucket}/{quote(source)}"})
        return entry["status"] == 200

    def remove(self, key: str) -> bool:
        with self.key_op("key-write", key=key, value=None) as entry:
            self.call(entry, "DELETE", f"/{quote(key)}")
        return entry["status"] == 200

    # Reads.

    def get(self, key: str, method: str = "GET", first: int = 0) -> str | None:
        """Gives the ETag. With `first`, it asks for the bytes from there on."""
        with self.key_op("key-read", key=key) as entry:
            answer = self.call(entry, method, f"/{quote(key)}", headers={"range": f"bytes={first}-"} if first else {})
            if answer.status in (200, 206):
                entry["s3_etag"] = answer.headers["ETag"].strip('"')
                if method == "GET":
                    entry.update(first=first, whole=answer.whole, length=len(answer.body), digest=content.digest(answer.body))
        return entry.get("s3_etag")

    def list_keys(self, prefix: str, watched: list[str]) -> None:
        """In pages of three."""
        with self.key_op("key-list", watched=watched) as entry:
            found: list[tuple[str, str]] = []
            after = [""]
            while after:
                token = f"&continuation-token={quote(after[0], safe='')}" * bool(after[0])
                page = self.call(entry, "GET", f"?list-type=2&max-keys=3&prefix={quote(prefix, safe='')}{token}").body
                if entry["status"] != 200:
                    return
                found += zip(tagged("Key", page), tagged("ETag", page), strict=True)
                after = tagged("NextContinuationToken", page)
            entry["found"] = found

    def resolve_key(self, key: str, revision: str = "main") -> str | None:
        """By the Hub API. Gives the commit that the answer names."""
        with self.key_op("key-resolve", key=key, rev=revision) as entry:
            url = f"/{self.repo}/resolve/{revision}/{quote(key)}"
            answer = self.ask(entry, "HEAD", url, follow=lambda a: "X-Linked-Etag" not in a.headers)
            if answer.status == 302 or entry.get("code") == "EntryNotFound":
                entry.update(commit=answer.headers.get("X-Repo-Commit"), value=json.loads(answer.headers.get("X-Linked-Etag", "null")))
        return entry.get("commit")


def open_bucket(stage: Any, bucket: str, count: int) -> list[BucketClient]:
    """Opens the stage with S3 on every node, and gives so many clients of a new bucket."""
    estate = stage.estate
    estate.s3_port_offset = PORT_OFFSET
    stage.open()
    stage.migrate()
    token = stage.must("P57", "token", "create", "ada", "--same-accounts")["result"]["token"]
    key = stage.must("P57", "key", "create", "ada")["result"]
    given = (stage.plan.seed, bucket, (key["access_key_id"], key["secret_access_key"]), token)
    clients = [BucketClient(stage.record, f"s3-{number}", estate.gateways, *given) for number in range(count)]
    assert clients[0].make_bucket()
    return clients
