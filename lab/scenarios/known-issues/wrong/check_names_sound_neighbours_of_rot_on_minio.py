"""One bit of a pack rots on MinIO, in a chunk that only a purged file had. `check --read-data` exits 6 and says that all chunks of a live file in that pack "cannot be read",
although that file downloads whole. Breaks P37 (exits 0 exactly when every file is whole) and P101. The operator is told to give up or purge sound files, and `--give-up` then covers them.

Trigger: one flipped bit on a real MinIO, with one copy. 673b733c exits 8 and names nothing.
Cause: for an `Unreadable` object, `unreadable_in` (crates/store/src/read/whole.rs) asks for single chunks only if the cell `has_volumes`. MinIO too fails only the MiB with the bad bit.
The control flips nothing."""
import glob
class Minio:
    """A real MinIO on one folder, with one bucket."""
    def __init__(s):
        s.url, s.data = f"http://127.0.0.1:{port()}", f"{TMP}/minio{len(PROCS)}"; os.makedirs(s.data + "/cell")
        env = {"MINIO_ROOT_USER": "testkey", "MINIO_ROOT_PASSWORD": "testsecret", "MINIO_UPDATE": "off", "MINIO_BROWSER": "off", "GOMAXPROCS": "2", "HOME": TMP}
        spawn([os.environ["TESSERA_TOOLS"] + "/minio-server/root/bin/minio", "server", "--quiet", "--address", s.url[7:], s.data], s.url + "/minio/health/cluster", env)
        s.section = f'[[cells]]\nbucket = "cell"\nendpoint = "{s.url}"\naccess_key_id = "testkey"\nsecret_access_key = "testsecret"\n'
    def parts(s): return glob.glob(s.data + "/cell/??/*/*/part.1")
    def flip(s, mark):
        """Flips one bit on its disk."""
        for part in s.parts():
            if (at := (data := bytearray(open(part, "rb").read())).find(mark)) >= 0:
                data[at] ^= 1; open(part, "wb").write(data)
                return part
def private(text): open(path := f"{TMP}/node.toml", "w").write(text); os.chmod(path, 0o600); return path
T, cell = ADMIN, Minio(); node = Node(None, "--config", private(cell.section)); assert node.create("ada/m", T) == 200
big = rnd(6_000_000, 1); small = big[:900_000]; node.commit("ada/m", {"big": big}, tok=T); node.commit("ada/m", {"small": small}, delete=["big"], tok=T); node.purge("ada/m", big, T)
assert os.environ.get("CONTROL") or cell.flip(big[4_500_000:4_500_032])
code, _ = node.cli("check", "--read-data"); stop(node.p); node.start(); is_whole = node.get("ada/m", "small", tok=T) == (200, small)
verdict((code == 0) == is_whole, f"check exits {code}; the only file downloads whole after a restart: {is_whole}")
