"""huggingface_hub 2.9 keeps the read pass of a commit. A repository is deleted and put back from a duplicate, which has the same commits.
Each further snapshot of that commit in the same process gets a 403. With CONTROL=1 the release is 1.23, which keeps none."""
DOWNLOADS = """import sys, huggingface_hub as H
for name in sys.stdin:
    try: H.snapshot_download("ada/m", allow_patterns=name.strip()); print("served", flush=True)
    except Exception as error: print(" ".join(str(error).split())[:150], flush=True)"""
node = Node(None); token = node.cli("token", "create", "ada", show=False)[1].strip(); release = "1.23.0" if os.environ.get("CONTROL") else "2.9.0"
node.create("ada/m", token); node.commit("ada/m", {"a.bin": rnd(300_000, 1), "b.bin": rnd(300_000, 2)}, tok=token)
env = dict(os.environ, HF_ENDPOINT=node.url, HF_TOKEN=token, HF_HOME=TMP + "/home", HF_HUB_DISABLE_TELEMETRY="1")
python = f"{os.environ['TESSERA_TOOLS']}/huggingface-hub-{release}/bin/python"
library = subprocess.Popen([python, "-c", DOWNLOADS], env=env, stdin=subprocess.PIPE, stdout=subprocess.PIPE, stderr=subprocess.DEVNULL, text=True); PROCS.append(library)
def download(name): print(name, file=library.stdin, flush=True); return library.stdout.readline().strip()
def move(old, new):
    assert call("POST", node.api(old) + "/duplicate", {"repository": new}, token)[0] == 200
    assert call("DELETE", node.url + "/api/repos/delete", {"name": old}, token)[0] == 200
assert download("a.bin") == "served"; move("ada/m", "ada/spare"); move("ada/spare", "ada/m")
said = [download("b.bin") for _ in range(2)]; verdict("served" in said, f"two more downloads: {said}")
