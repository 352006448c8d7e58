"""Requests that S3 takes, and the answers that it gives."""

import base64
import hashlib

import boto3
from botocore.auth import S3SigV4QueryAuth
from botocore.awsrequest import AWSRequest
from parts import Upload
from site_under_test import BUCKET, ENDPOINT, MIB, at, client, fetch, get, keys, noise, put, s3, signed


def a_copy_of_parts_has_the_etag_and_the_checksum_of_its_bytes():
    body, upload = noise(1, 5 * MIB + 1000), Upload("parts", ChecksumAlgorithm="CRC32")
    upload.send(1, body[: 5 * MIB])
    upload.send(2, body[5 * MIB :])
    assert upload.complete()["ChecksumCRC32"].endswith("-2")
    whole = put("whole", body, ChecksumAlgorithm="CRC32")
    assert whole["ETag"] == f'"{hashlib.md5(body).hexdigest()}"'
    s3.create_bucket(Bucket="other")
    for place, options in (
        (at("plain"), {}),
        (at("asked"), {"ChecksumAlgorithm": "CRC32"}),
        (at("key", "other"), {}),
        (at("parts"), {"MetadataDirective": "REPLACE"}),
    ):
        result = s3.copy_object(**place, CopySource=at("parts"), **options)["CopyObjectResult"]
        for it in (result, s3.head_object(**place, ChecksumMode="ENABLED")):
            assert (it["ETag"], it["ChecksumCRC32"]) == (whole["ETag"], whole["ChecksumCRC32"]), it


def a_date_never_lets_a_range_resume():
    put("key", b"bytes")
    date = signed("HEAD", "/key")[1]["Last-Modified"]
    status, _, body = signed("GET", "/key", headers={"Range": "bytes=2-", "If-Range": date})
    assert (status, body) == (200, b"bytes")


def ordinary_headers_are_kept_as_they_came():
    name = 'attachment; filename="résumé.pdf"'
    put("put", ContentDisposition=name)
    replace = {"MetadataDirective": "REPLACE", "ContentDisposition": name}
    s3.copy_object(**at("copy"), CopySource=at("put"), **replace)
    upload = Upload("parts", ContentDisposition=name)
    upload.send(1, b"x")
    upload.complete()
    for key in ("put", "copy", "parts"):
        assert s3.head_object(**at(key))["ContentDisposition"].encode("latin-1").decode() == name
    assert signed("PUT", "/key", b"x", {"Expires": "0"})[0] == 200
    assert signed("HEAD", "/key")[1]["Expires"] == "0"
    for name in ("Cache-Control", "Content-Encoding", "x-amz-meta-a"):
        assert signed("PUT", "/key", b"x", lines=[(name, "one"), (name, "two")])[0] == 200
        assert signed("HEAD", "/key")[1][name] == "one,two"


def a_malformed_date_is_no_condition():
    put("key", b"bytes")
    for name in ("If-Modified-Since", "If-Unmodified-Since"):
        assert signed("GET", "/key", headers={name: "yesterday"})[2] == b"bytes"
    assert signed("GET", "/key", headers={"If-Unmodified-Since": "Mon, 1 Jan 2001 00:00:00 GMT"})[0] == 412


def a_304_says_how_the_object_may_be_cached():
    kept = {"Cache-Control": "max-age=60", "Expires": "Thu, 01 Jan 2099 00:00:00 GMT"}
    condition = {"If-None-Match": signed("PUT", "/key", b"x", kept)[1]["ETag"]}
    status, headers, _ = signed("GET", "/key", headers=condition)
    assert (status, {name: headers[name] for name in kept}) == (304, kept)
    for method in ("GET", "HEAD"):
        assert signed(method, "/key", headers=condition)[1]["Content-Length"] in (None, "1")
    headers = signed("GET", "/key?response-cache-control=private", headers=condition)[1]
    assert headers["Cache-Control"] == "private"


def a_hash_in_a_presigned_url_is_checked():
    digits = hashlib.sha256(b"right").hexdigest()
    request = AWSRequest("PUT", f"{ENDPOINT}/{BUCKET}/key?X-Amz-Content-Sha256={digits}")
    S3SigV4QueryAuth(boto3.Session().get_credentials(), "s3", "us-east-1").add_auth(request)
    assert fetch("PUT", request.url, b"right")[0] == 200
    for headers in ({}, {"X-Amz-Content-Sha256": "UNSIGNED-PAYLOAD"}):
        assert fetch("PUT", request.url, b"wrong", headers)[0] == 400
    assert get("key") == b"right"


def a_url_may_be_presigned_over_its_bodys_hash():
    digits = hashlib.sha256(b"right").hexdigest()
    request = AWSRequest("PUT", f"{ENDPOINT}/{BUCKET}/key?X-Amz-Content-Sha256={digits}")
    signer = S3SigV4QueryAuth(boto3.Session().get_credentials(), "s3", "us-east-1")
    signer.payload = lambda _: digits
    signer.add_auth(request)
    assert fetch("PUT", request.url, b"right")[0] == 200, "known issue"


def the_first_version_of_listings_escapes_its_prefix():
    answer = signed("GET", "?encoding-type=url&prefix=a%2B%01")[2]
    assert b"<Prefix>a%2B%01</Prefix>" in answer, answer


def a_batch_deletes_the_keys_that_it_quotes():
    for key in ("runs/a", "runs/a&b", "<whole> ", "&amp;"):
        put(key)
    quoted = ("runs/a<![CDATA[&b]]>", "<![CDATA[<whole> ]]>", "<![CDATA[&amp;]]>")
    body = f"<Delete>{''.join(f'<Object><Key>{it}</Key></Object>' for it in quoted)}</Delete>"
    md5 = base64.b64encode(hashlib.md5(body.encode()).digest()).decode()
    assert signed("POST", "?delete", body, {"Content-MD5": md5})[0] == 200
    assert keys() == ["runs/a"]


def store_an_object_in_parts():
    upload = Upload("parts")
    upload.send(1, noise(1, MIB))
    upload.complete()
    s3.create_bucket(Bucket="other")


def copy_it_to_another_bucket():
    result = s3.copy_object(**at("key", "other"), CopySource=at("parts"))["CopyObjectResult"]
    assert result["ETag"] == f'"{hashlib.md5(noise(1, MIB)).hexdigest()}"'


def a_url_is_presigned_for_a_week_at_most():
    put("key", b"x")
    presign = client(signature_version="s3v4").generate_presigned_url
    assert [fetch("GET", presign("get_object", at("key"), 7 * 86400 + more))[0] for more in (0, 1)] == [200, 400]


def options_that_are_met_already_are_accepted():
    put("key", b"x")
    for method, path, headers in [
        ("GET", "?list-type=2", {"x-amz-optional-object-attributes": "RestoreStatus"}),
        ("GET", "?versions", {"x-amz-optional-object-attributes": "RestoreStatus"}),
        ("PUT", "/copy", {"x-amz-copy-source": f"{BUCKET}/key", "x-amz-object-annotation-directive": "EXCLUDE"}),
        ("POST", "/parts?uploads", {"x-amz-metadata-directive": "REPLACE"}),
        ("PUT", "/free", {"x-amz-object-lock-legal-hold": "OFF"}),
        ("DELETE", "/free", {"x-amz-bypass-governance-retention": "true"}),
    ]:
        assert signed(method, path, headers=headers)[0] in (200, 204), headers
    assert b"<AnnotationCount>0<" in signed("GET", "/key?annotation")[2]
    assert [signed("GET", it)[0] for it in ("/absent?annotation", "/key?annotation&annotationName=a")] == [404, 501]
    assert signed("PUT", "/held", headers={"x-amz-object-lock-legal-hold": "ON"})[0] == 501
    assert keys() == ["copy", "key"]


def ranges_are_answered_as_clients_expect():
    put("key", b"0123456789")
    put("empty")
    for span in ("bytes=0-1,8-9", "bytes=none", "bytes=5-2", "items=0-1"):
        assert signed("GET", "/key", headers={"Range": span})[::2] == (200, b"0123456789"), span
    status, headers, body = signed("GET", "/empty", headers={"Range": "bytes=0-99"})
    assert (status, headers["Content-Type"]) == (416, "application/xml")
    assert b"<ActualObjectSize>0</ActualObjectSize>" in body


def only_a_urls_checksum_of_no_bytes_is_passed_over():
    # As Amazon's JavaScript library spells one by itself, and one that its user gave.
    own, given = "&x-amz-sdk-checksum-algorithm=CRC32&x-id=PutObject", "&x-id=PutObject"
    assert signed("PUT", f"/key?x-amz-checksum-crc32=AAAAAA%3D%3D{own}", b"first")[0] == 200
    assert signed("PUT", f"/key?x-amz-checksum-crc32=AAAAAQ%3D%3D{own}", b"second")[0] == 400
    for rest in (given, ""):
        assert signed("PUT", f"/key?x-amz-checksum-crc32=AAAAAA%3D%3D{rest}", b"second")[0] == 400
        assert signed("PUT", f"/empty?x-amz-checksum-crc32=AAAAAA%3D%3D{rest}", b"")[0] == 200
    assert signed("PUT", "/key", b"third", {"x-amz-checksum-crc32": "AAAAAA=="})[0] == 400
    assert get("key") == b"first"


def an_object_gains_no_cache_control():
    etag = put("key", b"bytes")["ETag"]
    for method, condition in (("GET", {}), ("HEAD", {}), ("GET", {"If-None-Match": etag})):
        headers = signed(method, "/key", headers=condition)[1]
        assert (headers["Cache-Control"], headers["Vary"]) == (None, "*"), headers
    assert signed("GET", "/absent")[1]["Cache-Control"] == "no-store"
