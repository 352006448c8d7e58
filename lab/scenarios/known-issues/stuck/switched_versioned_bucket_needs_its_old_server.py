# REGRESSION. With `versioning` (or `hidden-settings`) waived, a bucket that has wholly SWITCHED still needs its old server until verify
# releases it. While that is down, each listing of an inner folder, even of one born in Tessera, and each read of an absent key in a
# folder gets a 503 after 19 s. 673b733c answers all at once. No key here hides another, and none was ever deleted.
# Promise: P10, P52; buckets/src/upstream.rs ("once a repository has switched, they ask only about ..."). The guide names no such need.
# Trigger: the guide's waiver, and one fault: MinIO stops after the switch. CONTROL=1 leaves the bucket without versions, and the waiver out.
# Cause: forward/missed.rs, may_be_hidden: may_have_markers makes every folder that this node has not met since its start unknown, and
#   any_hides asks the old server with no PATIENCE. buckets/src/read.rs, list, then fails a listing that it already has.
#   Another route needs no waiver: if `out` has ever been a key here, a listing of `out/s1/` fails alike (keep_listed).
import boto3, botocore.config, botocore.exceptions
CONTROL = os.environ.get("CONTROL") == "1"; KEY, SECRET = "application", "application-secret"
def client(url, **more):
    config = botocore.config.Config(retries={"total_max_attempts": 1}, s3={"addressing_style": "path"}, signature_version="s3v4", proxies={}, read_timeout=30, **more)
    s3 = boto3.session.Session().client("s3", endpoint_url=url, aws_access_key_id=KEY, aws_secret_access_key=SECRET, region_name="us-east-1", config=config)
    s3.meta.events.register("before-send", lambda request, **_: (request.headers.pop("Expect", None), request.headers.update(Connection="close"), None)[2])  # MinIO mishandles reused connections.
    return s3
def attempt(f, **args):
    """The status and the answer, or the status and the error's code and message."""
    try: r = f(Bucket="app", **args); return r["ResponseMetadata"]["HTTPStatusCode"], r
    except botocore.exceptions.ClientError as e: return e.response["ResponseMetadata"]["HTTPStatusCode"], " ".join(str(e.response["Error"].get(it)) for it in ("Code", "Message"))
def read(s3, key): status, r = attempt(s3.get_object, Key=key); return r["Body"].read() if status == 200 else status
class Minio:
    def __init__(s, **env): s.url, s.env, s.data = f"http://127.0.0.1:{port()}", env, f"{TMP}/minio{len(PROCS)}"; s.s3 = client(s.url); s.start(); s.s3.create_bucket(Bucket="app")
    def start(s):
        env = {"MINIO_ROOT_USER": KEY, "MINIO_ROOT_PASSWORD": SECRET, "MINIO_UPDATE": "off", "MINIO_BROWSER": "off", "GOMAXPROCS": "2", "HOME": TMP, **s.env}
        s.p = spawn([os.environ["TESSERA_TOOLS"] + "/minio-server/root/bin/minio", "server", "--quiet", "--address", s.url[7:], s.data], s.url + "/minio/health/cluster", env)
        while attempt(s.s3.head_bucket)[0] not in (200, 404): time.sleep(.1)
def in_front(old, depth, *flags):
    """A node in front of the bucket `app`, and a client of it."""
    os.environ.update(TESSERA_LEGACY_ACCESS_KEY_ID=KEY, TESSERA_LEGACY_SECRET_ACCESS_KEY=SECRET); at = f"127.0.0.1:{port()}"
    node = Node(None, "--s3-listen", at, *flags, "--legacy-s3", old, "--legacy-bucket", f"app:{depth}"); node.s3 = "http://" + at; return node, client(node.s3)
from concurrent.futures import ThreadPoolExecutor
old = Minio()
if not CONTROL: old.s3.put_bucket_versioning(Bucket="app", VersioningConfiguration={"Status": "Enabled"})
old.s3.put_object(Bucket="app", Key="runs/1/model.bin", Body=b"old"); node, s3 = in_front(old.url, 0)
if not CONTROL: node.cli("migrate", "waive", "*", "versioning")
assert node.migrate() == 0; stop(old.p); s3.put_object(Bucket="app", Key="new/1/model.bin", Body=b"new"); assert read(s3, "runs/1/model.bin") == b"old"
asks = {"list runs/1/": (s3.list_objects_v2, {"Prefix": "runs/1/"}), "list new/1/": (s3.list_objects_v2, {"Prefix": "new/1/"}), "HEAD of an absent key": (s3.head_object, {"Key": "new/absent"})}
got = dict(zip(asks, ThreadPoolExecutor().map(lambda it: attempt(it[0], **it[1])[0], asks.values())))
verdict(list(got.values()) == [200, 200, 404], f"after the switch, with MinIO down: {got}")
