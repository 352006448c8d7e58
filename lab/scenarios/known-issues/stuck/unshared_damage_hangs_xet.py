"""A stored chunk is damaged, and hf_xet's fetch of it fails at one gateway and is repeated at another. A second error that it would retry puts it to sleep for hours, so the
first gateway leaves a memo, for which the second refuses for good. But readers have flooded the first with memos, so it keeps this one to itself. The control has no flood."""
from concurrent.futures import ThreadPoolExecutor
first = Node(None, "--cache-memory", "1MiB"); first.create("ada/m", ADMIN)
first.commit("ada/m", {"control.bin": rnd(1 << 20, 1), "w.bin": rnd(1 << 20, 2)}, tok=ADMIN)
for pack in [f"{folder}/{name}" for folder, _, names in os.walk(first.data) for name in names if re.match("[0-9a-f]{64}-", name)]:
    with open(pack, "r+b") as f: f.seek(20_000); byte = f.read(1); f.seek(20_000); f.write(bytes([byte[0] ^ 1]))
second = Node(None, "--cache-memory", "1MiB")
def download(path, memos):
    stop(first.p); first.start(); fetches = []
    head = lambda n: call("HEAD", first.url + "/ada/m/resolve/main/w.bin", headers={"User-Agent": f"reader-{n}/1; hf_hub/0.36.0"}, follow=False)
    with ThreadPoolExecutor(16) as pool: list(pool.map(head, range(memos)))
    def balance(method, target, headers, body):
        is_fetch = target.startswith("/content/")
        status, reply, headers = call(method, (second if is_fetch and fetches else first).url + target, body or None, headers=headers, follow=False)
        if is_fetch: fetches.append(status)
        return status, dict(headers), reply
    program = f"from huggingface_hub import hf_hub_download as download; download('ada/m', '{path}')"
    env = dict(os.environ, HF_ENDPOINT=serve(balance), HF_HOME=TMP + "/hf", HF_HUB_DISABLE_TELEMETRY="1")
    try: subprocess.run([os.environ["TESSERA_TOOLS"] + "/huggingface-hub-1.8.0/bin/python", "-c", program], env=env, capture_output=True, timeout=90)
    except subprocess.TimeoutExpired: return False, f"the download had no end in 90 s, and its fetches got {fetches}"
    return True, f"the download ended, and its fetches got {fetches}"
assert (control := download("control.bin", 0))[0] and "422" in control[1], control
verdict(*download("w.bin", 6100))
