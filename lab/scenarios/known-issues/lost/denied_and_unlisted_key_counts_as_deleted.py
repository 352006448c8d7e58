"""A key has been copied from a legacy bucket. The old server then fails a PUT of it, denies it, and leaves it out of its listings. The switch takes it for deleted.
The control is a key that it neither denies nor leaves out, after the same failure."""
s = Bridge.__new__(Bridge); s.key = {"access_key_id": "application", "secret_access_key": "application-secret"}; s.address = old = f"127.0.0.1:{port()}"; user, secret = s.key.values()
minio = [os.environ["TESSERA_TOOLS"] + "/minio-server/root/bin/minio", "server", "--quiet", "--address", old, TMP + "/minio"]; os.makedirs(TMP + "/minio/bkt")
spawn(minio, f"http://{old}/minio/health/cluster", {"MINIO_ROOT_USER": user, "MINIO_ROOT_PASSWORD": secret, "MINIO_UPDATE": "off", "MINIO_BROWSER": "off", "HOME": TMP})
while s.s3("GET", "")[0] == 503: time.sleep(.1)
os.environ.update(TESSERA_LEGACY_ACCESS_KEY_ID=user, TESSERA_LEGACY_SECRET_ACCESS_KEY=secret); s.address = f"127.0.0.1:{port()}"; proxy = Proxy("http://" + old)
Node.__init__(s, None, "--s3-listen", s.address, "--legacy-s3", proxy.url, "--legacy-bucket", "bkt"); keys = ("denied", "control")
assert [s.s3("PUT", key, b"old")[0] for key in keys] == [200, 200] and s.migrate("--no-switch") == 0
def degraded(method, target, forward):
    if method == "PUT": return 503, {}, b"<Error><Code>SlowDownWrite</Code></Error>"
    if urlsplit(target).path == "/bkt/denied": return 404, {"x-amz-request-id": "1"}, b"<Error><Code>NoSuchKey</Code></Error>"
    status, headers, body = forward(); return status, headers, re.sub(rb"<Contents><Key>denied</Key>.*?</Contents>", b"", body)
proxy.hook = degraded; assert all(s.s3("PUT", key, b"new")[0] != 200 for key in keys); code = s.migrate(); proxy.hook = lambda *_: None
assert s.s3("GET", "control")[:2] == (200, b"old"), "control"
status = s.s3("GET", "denied")[0]; verified = s.cli("migrate", "verify")[0]
verdict(status == 200, f"wait exits {code}; once the old server is sound again, the key gets {status}, and verify exits {verified}")
