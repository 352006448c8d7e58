# Kind: stuck (honest work that now fails). Plain use. docs/migrate/bucket.md admits that such a copy "goes through the gateway", and advises parts.
# The account has a quota that is nowhere near (1 TB), and `migrate start --no-switch` has run. The application copies a checkpoint to another key of its repository, which the old
# server did in under a second. Now the gateway uploads all its bytes, in silence, and boto3 gives up after its 60 s (here 100 MB at 1.5 MB/s; so 5 GB at 80 MB/s).
# Promises: P10, P83. CONTROL=1 sets no quota. Cause: buckets/src/copy.rs `must_be_counted` is true of every key that has been imported or forwarded.
import hmac, xml.etree.ElementTree as ET
from urllib.parse import unquote_plus
CONTROL = os.environ.get("CONTROL") == "1"; KEY, SECRET = "application", "application-secret"
def s3(url, method, key="", body=b"", query={}, headers={}, bucket="app"):
    """One signed request. It gives the status, the body and the headers."""
    now = time.strftime("%Y%m%dT%H%M%SZ", time.gmtime()); scope = now[:8] + "/us-east-1/s3/aws4_request"
    path = f"/{bucket}" + ("/" + quote(key) if key else ""); q = "&".join(f"{k}={quote(str(v), safe='')}" for k, v in sorted(query.items()))
    h = dict(sorted({"host": urlsplit(url).netloc, "x-amz-date": now, "x-amz-content-sha256": sha(body), **headers}.items()))
    text = "\n".join([method, path, q, "".join(f"{k}:{' '.join(v.split())}\n" for k, v in h.items()), ";".join(h), sha(body)]); k = ("AWS4" + SECRET).encode()
    for part in scope.split("/") + [f"AWS4-HMAC-SHA256\n{now}\n{scope}\n{sha(text.encode())}"]: k = hmac.digest(k, part.encode(), "sha256")
    h["authorization"] = f"AWS4-HMAC-SHA256 Credential={KEY}/{scope}, SignedHeaders={';'.join(h)}, Signature={k.hex()}"
    return call(method, url + path + ("?" + q if q else ""), body, None, {k: v.encode() for k, v in h.items()}, follow=False)
class Minio:
    def __init__(s, **env): s.url, s.env = f"http://127.0.0.1:{port()}", env; s.data = f"{TMP}/minio{len(PROCS)}"; s.start(); assert s3(s.url, "PUT")[0] == 200
    def start(s):
        env = {"MINIO_ROOT_USER": KEY, "MINIO_ROOT_PASSWORD": SECRET, "MINIO_UPDATE": "off", "MINIO_BROWSER": "off", "GOMAXPROCS": "2", "HOME": TMP, **s.env}
        s.p = spawn([os.environ["TESSERA_TOOLS"] + "/minio-server/root/bin/minio", "server", "--quiet", "--address", s.url[7:], s.data], s.url + "/minio/health/cluster", env)
        for _ in range(200):
            if s3(s.url, "HEAD")[0] in (200, 404): break
            time.sleep(.1)
def in_front(old, depth, *flags, data="node"):
    """A node in front of the bucket `app`, and its S3 address."""
    os.environ.update(TESSERA_LEGACY_ACCESS_KEY_ID=KEY, TESSERA_LEGACY_SECRET_ACCESS_KEY=SECRET); at = f"127.0.0.1:{port()}"
    return Node(None, "--s3-listen", at, *flags, "--legacy-s3", old, "--legacy-bucket", f"app:{depth}", data=data), "http://" + at
old = Minio(); data = rnd(100_000_000, 1); assert s3(old.url, "PUT", "latest.ckpt", data)[0] == 200
link = socket.create_server(("127.0.0.1", 0))
def pump(a, b, rate):
    try:
        while piece := a.recv(1 << 18): b.sendall(piece); time.sleep(len(piece) / rate)
        b.shutdown(socket.SHUT_WR)
    except OSError: pass
def accept():
    while True:
        a = link.accept()[0]; b = socket.create_connection(("127.0.0.1", urlsplit(old.url).port))
        for args in (a, b, 1.5e6), (b, a, 1e10): threading.Thread(target=pump, args=args, daemon=True).start()
threading.Thread(target=accept, daemon=True).start()
node, new = in_front(f"http://127.0.0.1:{link.getsockname()[1]}", 0)
if not CONTROL: node.cli("quota", "set", "legacy", "1TB")
assert node.migrate("--no-switch") == 0; time.sleep(6); got = []
code = f"""import boto3, botocore.config as c
boto3.client('s3', endpoint_url='{new}', aws_access_key_id='{KEY}', aws_secret_access_key='{SECRET}', region_name='us-east-1', config=c.Config(retries=dict(max_attempts=0))).copy_object(Bucket='app', Key='step-1.ckpt', CopySource='app/latest.ckpt')"""
t = time.time(); r = subprocess.run([os.environ["TESSERA_TOOLS"] + "/boto3/bin/python", "-c", code], capture_output=True, text=True)
verdict(not r.returncode, f"boto3's copy_object ended after {time.time() - t:.1f} s: {r.stderr.strip().splitlines()[-1:] or 'done'}")
