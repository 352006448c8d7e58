"""Clients that name their bucket in the host."""

import socket
from urllib.parse import urlsplit

import boto3
from botocore.config import Config
from site_under_test import BUCKET, ENDPOINT, at, client, fetch, keys, put, refused, s3, tessera

# It stands for a wildcard name in the DNS.
resolve = socket.getaddrinfo
socket.getaddrinfo = lambda _, *rest, **named: resolve("127.0.0.1", *rest, **named)


def by_name(domain, style, **config):
    config = Config(retries={"total_max_attempts": 1}, s3={"addressing_style": style}, **config)
    return boto3.client("s3", endpoint_url=f"http://{domain}:{urlsplit(ENDPOINT).port}", config=config)


def a_host_that_may_name_a_bucket_is_refused():
    put("model", b"today")
    for bucket in ("backup", "old.backup", "files.example.test"):
        s3.create_bucket(Bucket=bucket)
    hosted = by_name("s3.test", "virtual")
    for bucket in ("backup", BUCKET):
        with refused("InvalidRequest"):
            hosted.put_object(**at(f"{BUCKET}/model", bucket), Body=b"last week")
    for host in ("backup.s3.test", "old.backup.s3.eu-west-1.test", "files.example.test"):
        with refused("InvalidRequest"):
            by_name(host, "path").delete_object(**at("model"))
    with refused("InvalidRequest"):
        by_name("storage.test", "path").create_bucket(Bucket="storage")
    client(tessera("key", "create", "eve")).create_bucket(Bucket="storage")
    for bucket in ("storage", "absent"):
        with refused("InvalidRequest"):
            hosted.put_object(**at(f"{BUCKET}/model", bucket), Body=b"last week")
    # No bucket shuts anyone out of an address, or of a name without a dot.
    for host in ("storage", "backup", "127.0.0.1"):
        assert by_name(host, "path").get_object(**at("model"))["Body"].read() == b"today"


def a_domain_says_where_the_bucket_is():
    put("model", b"today")
    hosted, names = by_name("s3.test", "virtual"), ["health/ready", f"{BUCKET}/model"]
    hosted.create_bucket(Bucket="backup")
    for name in names:
        hosted.put_object(**at(name, "backup"), Body=b"last week")
        for version in ("s3", "s3v4"):
            signer = by_name("s3.test", "virtual", signature_version=version)
            assert fetch("GET", signer.generate_presigned_url("get_object", at(name, "backup")))[2] == b"last week"
    assert [it["Key"] for it in hosted.list_objects_v2(Bucket="backup")["Contents"]] == keys("backup") == names
    hosted.delete_object(**at(names[1], "backup"))
    with refused("NoSuchBucket"):
        hosted.delete_object(**at(names[1], "absent"))
    for host in ("s3.test", f"{BUCKET}.site.test"):
        assert by_name(host, "path").get_object(**at("model"))["Body"].read() == b"today"
    assert fetch("GET", f"http://node.s3.test:{urlsplit(ENDPOINT).port}/health/ready")[0] == 200
    assert keys("backup") == names[:1]
