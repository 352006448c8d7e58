"""P6 and P109: etcd 3.4 stores an alarm's end at once, but notes how far it has applied its log only when a key changes. A member that syncs
in between, and then crashes, applies the writes that the alarm had refused. This shows it on one bare member, which syncs only when it is told to.
The control syncs once more before the crash, as the guards have it do within seconds."""
import glob
(etcd,) = glob.glob(os.environ["TESSERA_TOOLS"] + "/etcd/root/**/bin/etcd", recursive=True)
def is_back(syncs_again):
    url, peer, data = f"http://127.0.0.1:{port()}", f"http://127.0.0.1:{port()}", tempfile.mkdtemp(dir=TMP)
    command = [etcd, "--data-dir", data, "--listen-client-urls", url, "--advertise-client-urls", url, "--listen-peer-urls", peer, "--backend-batch-interval=10m"]
    def control(*words, may_fail=False): return subprocess.run([etcd + "ctl", "--endpoints", url, "--command-timeout=60s", *words], capture_output=True, text=True, check=not may_fail)
    def sync(): control("snapshot", "save", f"{data}.snapshot")
    member = spawn(command, url + "/version"); control("put", "old", "1")
    own_id = json.loads(call("POST", url + "/v3/maintenance/status", {})[1])["header"]["member_id"]
    assert call("POST", url + "/v3/maintenance/alarm", {"action": "ACTIVATE", "memberID": own_id, "alarm": "NOSPACE"})[0] == 200
    control("del", "old"); assert "space exceeded" in control("put", "refused", "1", may_fail=True).stderr
    control("alarm", "disarm"); sync(); control("put", "after", "1")
    if syncs_again: sync()
    stop(member); spawn(command, url + "/version"); assert control("get", "after").stdout
    return bool(control("get", "refused").stdout)
assert not is_back(syncs_again=True), "the control failed"
verdict(not (back := is_back(syncs_again=False)), f"after the restart, the refused write is there: {back}")
