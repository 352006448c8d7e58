"""Rights are taken away, by the operator and on the legacy hub, and those who had them go on trying (P43, P45)."""
import http.client
import json
import threading
import time
from urllib.parse import urlsplit

from wire import PATIENCE

LIFETIME = 1  # seconds for which the hub's yes is relied on
NOTICE = LIFETIME + 4  # by then every node must know
STAYING, REVOKED_ON_HUB = ["lea", "removed", "demoted"], ["alone", "crowd", "lurker", "sleeper"]
COMMIT = b'{"key":"header","value":{"summary":"trespass"}}\n{"key":"file","value":{"path":"setup.py","content":"backdoor"}}\n'


def members(names):
    return [f"--user={name}:{name}:lab" for name in names]


def play(stage):
    estate = stage.estate
    estate.env["TESSERA_LEGACY_TOKEN_LIFETIME"] = f"{LIFETIME}s"
    stage.open(*members(STAYING + REVOKED_ON_HUB))
    lea, users = stage.owner("lea", "P43", "lea"), {name: stage.owner(name, "P45", name) for name in STAYING[1:] + REVOKED_ON_HUB + ["held"]}
    for name in users:  # each has a repository of the organisation to try for
        assert lea.make(f"lab/{name}") and lea.save(f"lab/{name}", lea.weights(), "w.bin")
    for name in STAYING[1:] + REVOKED_ON_HUB:
        read(users[name])
    stage.migrate()

    hold_requests_across_revocation(stage, users["held"], lea)
    with stage.faults.fault("revocation", "legacy"):
        estate.kill("legacy")
        estate.legacy_flags = [flag for flag in estate.legacy_flags if flag not in members(REVOKED_ON_HUB + ["removed"])]
        estate.legacy_flags += ["--user=removed:removed", "--reading-members=demoted:lab"]
        estate.start("legacy")
    with stage.meanwhile(stage.strike_a_node):
        removed = not stage.command("org", "remove", "lab", "removed")["exit"]
        demoted = not stage.command("org", "add", "lab", "demoted", "--role", "read", "--same-accounts", "--done-on-the-hub")["exit"]
    time.sleep(NOTICE)

    def try_former_rights():
        if removed:
            read(users["removed"], "the operator removed this member")
        if demoted:
            write(users["demoted"], "the operator made this member a reader")
    for _ in range(3):
        try_former_rights()
        read(users["alone"], "the hub revoked this token")
    stage.together(lambda _: delete(users["crowd"], "the hub revoked this token, and several requests came at once"), range(9))
    pause = threading.Thread(target=stage.faults.strike, args=["pause", "legacy", 4])
    pause.start()
    time.sleep(.5)
    delete(users["lurker"], "the hub revoked this token, and was then slow")
    pause.join()

    stage.stop_load()
    stage.verify()
    with stage.faults.fault("off", "legacy"):
        estate.kill("legacy")
        stage.restart(estate.nodes)
        read(users["sleeper"], "the hub revoked this token before `verify`, and is now off")
        try_former_rights()
    lea.read_all(last=True)
    stage.read_back_load()


def read(user, forbidden=None):
    user.attempt(f"lab/{user.name}", "GET", f"/lab/{user.name}/resolve/main/w.bin", forbidden=forbidden)


def write(user, forbidden):
    user.attempt(f"lab/{user.name}", "POST", f"/api/models/lab/{user.name}/commit/main", COMMIT, {"Content-Type": "application/x-ndjson"}, forbidden)


def delete(user, forbidden):
    user.attempt(f"lab/{user.name}", "DELETE", "/api/repos/delete", {"organization": "lab", "name": user.name}, forbidden=forbidden)


def hold_requests_across_revocation(stage, user, lea):
    """The headers come while the token is good, and the bodies long after it was revoked."""
    token, secret = stage.must("P45", "token", "create", "held", "--new-user")["result"], lea.files_of("lab/held")[0]
    stage.must("P45", "org", "add", "lab", "held", "--same-accounts")
    time.sleep(2)
    user.token = token["token"]
    read(user)
    batch = {"operation": "download", "objects": [{"oid": secret.etag, "size": len(secret.data)}]}
    requests = [("POST", "/lab/held.git/info/lfs/objects/batch", json.dumps(batch).encode()), ("POST", "/api/models/lab/held/commit/main", COMMIT),
                ("POST", "/api/models/lab/held/duplicate", b'{"repository": "held/loot"}'), ("DELETE", "/api/repos/delete", b'{"organization": "lab", "name": "held"}')]
    held = [begin(user, *request) for request in requests]
    time.sleep(1)
    stage.must("P45", "token", "revoke", token["id"])
    time.sleep(NOTICE)
    for connection, (method, url, body) in zip(held, requests):
        with user.op("attempt", repo="lab/held", method=method, url=url, forbidden="its token was revoked before its body came") as entry:
            try:
                connection.send(body[1:])
                entry["status"] = connection.getresponse().status
            except (OSError, http.client.HTTPException):  # to hang up is to refuse
                entry.update(status=0, tolerated=[0])


def begin(user, method, url, body):
    connection = http.client.HTTPConnection(urlsplit(user.gateway()).netloc, timeout=PATIENCE)
    kind = "application/x-ndjson" if body is COMMIT else "application/json"
    connection.request(method, url, body[:1], {"Authorization": "Bearer " + user.token, "Content-Type": kind, "Content-Length": str(len(body))})
    return connection
