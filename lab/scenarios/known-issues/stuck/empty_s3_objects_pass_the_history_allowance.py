# An account at its allowance for metadata is refused a commit, and goes on filling the metadata store without bound through a bucket: empty objects cost no quota.
# Promise: P47, P88 ("quotas apply"), rule 8 (one account harms only itself): one_account_fills_etcd_for_everybody by another route. Trigger: plain requests.
# Cause: the keyspace never passes `Store::with_room_for_history` (crates/hub/src/commit.rs returns before it for a bucket, and S3 never calls it),
#   and crates/catalog/src/history_size.rs counts no keys. CONTROL=1 commits the same paths to an ordinary repository.
import hmac
at = f"127.0.0.1:{port()}"; open(TMP + "/t.toml", "w").write('history_allowance = "200KB"\n'); os.chmod(TMP + "/t.toml", 0o600); node = Node(None, "--s3-listen", at, "--config", TMP + "/t.toml")
key = dict(it.split("=", 1) for it in node.cli("key", "create", "ada", show=False)[1].split()); token = node.cli("token", "create", "ada", show=False)[1].strip()
assert node.cli("quota", "set", "ada", "1MB")[0] == 0
def s3(method, path="", **meta):
    now = time.strftime("%Y%m%dT%H%M%SZ", time.gmtime()); scope = now[:8] + "/us-east-1/s3/aws4_request"; h = {"host": at, "x-amz-content-sha256": sha(b""), "x-amz-date": now, **{"x-amz-meta-" + k: v for k, v in meta.items()}}
    text = "\n".join([method, "/weights" + path, "", "".join(f"{k}:{v}\n" for k, v in h.items()), ";".join(h), sha(b"")]); k = ("AWS4" + key["AWS_SECRET_ACCESS_KEY"]).encode()
    for part in scope.split("/") + [f"AWS4-HMAC-SHA256\n{now}\n{scope}\n{sha(text.encode())}"]: k = hmac.digest(k, part.encode(), "sha256")
    h["authorization"] = f"AWS4-HMAC-SHA256 Credential={key['AWS_ACCESS_KEY_ID']}/{scope}, SignedHeaders={';'.join(h)}, Signature={k.hex()}"
    return call(method, f"http://{at}/weights{path}", b"", None, h)[0]
def name(): return "/".join(os.urandom(100).hex() for _ in range(4))
def commit():
    try: node.commit("ada/m", inline={name(): b"" for _ in range(20)}, tok=token); return 200
    except AssertionError as e: return e.args[0][1]
assert s3("PUT") == 200 == node.create("ada/m", token); assert any(commit() == 403 for _ in range(200)), "the allowance was never reached"
from concurrent.futures import ThreadPoolExecutor
answers = [commit() for _ in range(5)] if os.environ.get("CONTROL") else list(ThreadPoolExecutor(8).map(lambda _: s3("PUT", "/" + name(), note=os.urandom(950).hex()), range(1000)))
taken = answers.count(200); node.cli("quota", "list")
verdict(taken < 100 and 403 in answers, f"with a quota of 1 MB and its allowance of 200 KB used up, {taken} of {len(answers)} more writes were taken ({taken * 2700 // 1000} KB of keys and metadata)")
