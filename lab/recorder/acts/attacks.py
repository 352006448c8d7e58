"""One account holds connections and uploads open, forges URLs, and writes from another site's page. Nobody else may notice (P47, P48)."""
import base64
import contextlib
import os
import socket
import time
from urllib.parse import urlsplit

from disks import sqlite_files


def play(stage):
    stage.open()
    stage.migrate()
    estate, ada, bob = stage.estate, stage.owner("honest", "P47"), stage.owner("attacker", "P47", "bob")
    assert ada.make("ada/target") and ada.save("ada/target", ada.weights(), "w.bin")
    with stage.meanwhile(lambda: ada.work("ada/target")), contextlib.ExitStack() as held:
        for gateway in estate.gateways:
            hold_open(held, bob, gateway)
        forge_urls(ada, bob)
        write_from_a_page(ada)
        send_too_much(bob)
        time.sleep(8)
    stage.strike_a_node()
    ada.read_all(last=True)

    stage.must("P39", "backup", "create", backup := f"{estate.folder}/backup", *estate.store)
    for path in [backup, *sqlite_files(estate)]:
        stage.record.add(op="mode", path=os.path.basename(path), mode=os.stat(path).st_mode & 0o777)
    stage.close()


def hold_open(held, bob, gateway):
    """Heads that never end, and bodies that stop after a promise of much more."""
    def begin(text, body=b""):
        connection = held.enter_context(socket.create_connection(("127.0.0.1", urlsplit(gateway).port), timeout=.5))
        with contextlib.suppress(OSError):
            connection.sendall(text.encode() + body)
    for _ in range(150):
        begin("GET /api/models HTTP/1.1\r\nHost: x\r\nX-Slow: ")
    for _ in range(30):
        begin("POST /api/models/bob/own/commit/main HTTP/1.1\r\nHost: x\r\nAuthorization: Bearer bob\r\nContent-Length: 200000000\r\n\r\n", b'{"key": "' + b"x" * 500_000)
        if actions := bob.batch("offer", "upload", "bob/own", bob.rng.randbytes(32).hex(), 4_000_000_000):
            url = urlsplit(actions["upload"]["href"])
            begin(f"PUT {url.path}?{url.query} HTTP/1.1\r\nHost: x\r\nContent-Length: 4000000000\r\n\r\n", bob.rng.randbytes(1_000_000))


def forge_urls(ada, bob):
    path = urlsplit(ada.attempt("ada/target", "GET", "/ada/target/resolve/main/w.bin").headers["Location"]).path
    first, last = len("/content/"), len(path.split("/")[2]) + len("/content/") - 2  # the last letter has bits that mean nothing
    for place in bob.rng.sample(range(first, last), 12):
        forged = path[:place] + ("A" if path[place] not in "Aa" else "B") + path[place + 1:]
        bob.attempt("ada/target", "GET", forged, forbidden="its ticket was altered")
    bob.attempt("ada/target", "PUT", path.replace("/content/", "/upload/"), b"other bytes", forbidden="its ticket is for a download")


def write_from_a_page(ada):
    """A browser adds the credentials that it remembers."""
    basic = "Basic " + base64.b64encode(b"ada:ada").decode()
    for headers in ({"Origin": "https://example.com"}, {"Sec-Fetch-Site": "cross-site"}, {"Content-Type": "text/plain"}):
        ada.attempt("ada/target", "POST", f"/api/models/ada/target/branch/{ada.unique()}", {}, {"Authorization": basic, **headers}, "it came from another site's page")


def send_too_much(bob):
    with bob.noting(tolerated=[0]):  # to hang up is to refuse
        bob.attempt("bob/own", "GET", "/api/models/bob/own", None, {"X-Padding": "x" * 1_000_000}, "its head is over the limit")
        bob.attempt("bob/own", "POST", "/api/models/bob/own/paths-info/main", {"paths": ["x" * 1000] * 20_000}, forbidden="its body is over the limit")
        bob.attempt("bob/own", "POST", "/api/repos/create", b"[" * 1_000_000, {"Content-Type": "application/json"}, "it is nested without end")
