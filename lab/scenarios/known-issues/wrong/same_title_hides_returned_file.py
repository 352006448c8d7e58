"""Before the switch, a file is purged by mistake, and its owner uploads its folder again. While the bytes are on their way, another `upload_folder` lands, with the library's default title too, and a reader takes a snapshot.
The gateway takes that commit for the first try of hers, and makes none. The reader's later snapshots succeed without the file. In the control, the other commit has another title."""
TOOLS = os.environ["TESSERA_TOOLS"]; hub = Legacy(); node = Node(hub.url); front = Proxy(node.url); token = "ada"; data = rnd(300_000, 1); os.makedirs(f"{TMP}/folder")
with open(f"{TMP}/folder/model.bin", "wb") as f: f.write(data)
SNAPSHOT = "import os, sys; from huggingface_hub import *; print(*sorted(os.listdir(snapshot_download(sys.argv[1]))))"
UPLOAD = "import sys; from huggingface_hub import *; upload_folder(repo_id=sys.argv[1], folder_path=sys.argv[2])"
def run(site, who, *words):
    env = dict(os.environ, HF_ENDPOINT=site.url, HF_HOME=f"{TMP}/{who}", HF_TOKEN=token, HF_HUB_DISABLE_TELEMETRY="1")
    done = subprocess.run([f"{TOOLS}/huggingface-hub-2.9.0/bin/python", "-c", *words], env=env, capture_output=True, text=True, timeout=100)
    assert done.returncode == 0, done.stderr[-400:]; return done.stdout.split()
def is_missing(repo, title):
    assert node.create(repo, token) == 200; node.commit(repo, {"model.bin": data}, tok=token); node.purge(repo, data, token); seen = []
    def meanwhile(method, target, forward):
        if "/preupload/" not in target: return None
        answer = forward(); front.hook = lambda *a: None; node.commit(repo, inline={"log.txt": b"1"}, tok=token, title=title); seen.append(run(node, "reader", SNAPSHOT, repo)); return answer
    front.hook = meanwhile; run(front, "owner", UPLOAD, repo, f"{TMP}/folder"); assert seen and node.get(repo, "model.bin", tok=token) == (200, data)
    files = run(node, "reader", SNAPSHOT, repo); say(repo, files); return "model.bin" not in files
control = is_missing("ada/control", "Another title"); missing = is_missing("ada/m", "Upload folder using huggingface_hub"); assert not control, "control"
verdict(not missing, f"a snapshot lacks a file that was acknowledged before it began: {missing}")
