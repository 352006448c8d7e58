"""huggingface_hub 0.36, with Xet switched off, downloads a file of over 16 MiB from `main`. Someone commits a new version between its HEAD and its GET. The GET is refused with a 412, and the
download fails, although there is no fault. The proxy only times that commit. The control is the same download with no commit."""
T = ADMIN; node = Node(); proxy = Proxy(node.url); node.create("ada/m", T); node.commit("ada/m", {"a.bin": (old := rnd(17 << 20, 1))}, tok=T); new = rnd(17 << 20, 2)
python = os.environ["TESSERA_TOOLS"] + "/huggingface-hub-0.36.0/bin/python"
def download():
    env = {"HF_ENDPOINT": proxy.url, "HF_TOKEN": T, "HF_HOME": tempfile.mkdtemp(dir=TMP), "HF_HUB_DISABLE_XET": "1"}
    done = subprocess.run([python, "-c", "import huggingface_hub as h; print(h.hf_hub_download('ada/m', 'a.bin'))"], env=env, capture_output=True, text=True)
    if done.returncode: return " ".join(done.stderr.split())[-220:]
    path = done.stdout.strip(); data = open(path, "rb").read(); assert data in (old, new) and os.readlink(path).endswith(sha(data)); return "ok"
assert (control := download()) == "ok", control
def overwrite_after_head(method, target, forward):
    if method == "HEAD": answer = forward(); proxy.hook = lambda *a: None; node.commit("ada/m", {"a.bin": new}, tok=T); return answer
proxy.hook = overwrite_after_head
verdict((outcome := download()) == "ok", f"the download ended with: {outcome}")
