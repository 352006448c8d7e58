"""Steps of the scenarios in the Rust files."""

from hashlib import sha256
from pathlib import Path

from site_under_test import (
    BUCKET,
    MIB,
    at,
    client,
    collect,
    fetch,
    get,
    keys,
    noise,
    put,
    refused,
    s3,
    tessera,
)


def make_the_bucket():
    assert keys() == []


def write_three_keys():
    for name in ("deleted", "kept", "overwritten"):
        put(name, noise(name, MIB))


def find_three_keys():
    assert [get(name) == noise(name, MIB) for name in keys()] == [True] * 3


def give_two_of_them_up():
    s3.delete_object(**at("deleted"))
    put("overwritten", noise(0, MIB))
    collect()


def find_the_third_alone():
    assert keys() == ["kept"] and get("kept") == noise("kept", MIB)
    put("deleted", b"again", IfNoneMatch="*")
    assert get("deleted") == b"again"
    tessera("check", "--read-data")


def block_a_file():
    leaked = noise("leaked", MIB)
    put("leaked", leaked)
    url = client(signature_version="s3v4").generate_presigned_url("get_object", at("leaked"))
    assert get("leaked") == leaked
    tessera("block", "add", sha256(leaked).hexdigest())
    put("again", leaked)
    for name in ("leaked", "again"):
        with refused("AccessDenied"):
            get(name)
    assert fetch("GET", url)[0] == 403
    tessera("block", "remove", sha256(leaked).hexdigest())
    assert fetch("GET", url)[2] == leaked


def upload_the_deleted_bytes_again():
    body = noise("deleted", MIB)
    Path("pushed").write_bytes(body)
    token = tessera("token", "create", "ada")["token"]
    tessera("push", f"ada/{BUCKET}.s3", "pushed", TESSERA_TOKEN=token)
    put("put", noise("overwritten", MIB))
    assert keys() == ["kept", "pushed", "put"], keys()
    tessera("check", "--read-data")


def put_a_whole_pack():
    put("key", noise(1, 60 * MIB))


def be_refused_as_gitea():
    with refused("OperationAborted"):
        gitea = client(user_agent="MinIO (linux; amd64) minio-go/v7.0.95")
        gitea.meta.events.register("after-call", require_a_new_connection)
        gitea.put_object(**at("key"), Body=noise(1, 60 * MIB))


def require_a_new_connection(http_response, **_):
    assert http_response.headers.get("Connection") == "close"
