# Kind: stuck. Plain use.
# The legacy hub limits requests without a token by their address, and gives the gateway's a 429. Requests with a token are served, and the library works against the hub itself.
# ada downloads a public file with a token that is new or due. huggingface_hub fails after 119 s. Promises: P10, P11. CONTROL=1: the hub answers strangers with a 401.
# Cause: gateway/src/request.rs `Reader::read` tries without the token first, and `transport::repeat` repeats the 429 for 20 s.
CONTROL = os.environ.get("CONTROL") == "1"; hub = Legacy(); limited, refused = False, []
def edge(method, target, headers, body):
    if limited and "Authorization" not in headers and ("/resolve/" in target or target.endswith("/objects/batch")):
        refused.append(target); return js({"error": "log in for a higher limit"}, 401 if CONTROL else 429)
    st, b, h = call(method, hub.url + target, body or None, None, {k: v for k, v in headers.items() if k.lower() != "transfer-encoding"}, follow=False); return st, dict(h), b
front = serve(edge); hub.create("ada/m"); hub.commit("ada/m", {}, {"config.json": b"old"}); node = Node(front)
def download(url):
    env = {**os.environ, "HF_ENDPOINT": url, "HF_HOME": f"{TMP}/hf{url[-5:]}", "HF_TOKEN": "ada", "HF_HUB_DISABLE_TELEMETRY": "1"}; began = time.time()
    r = subprocess.run([PY, "-c", "import huggingface_hub as h; print(open(h.hf_hub_download('ada/m', 'config.json')).read())"], env=env, capture_output=True, text=True)
    return r.stdout.strip() or r.stderr.strip().splitlines()[-1], round(time.time() - began, 1)
PY = glob.glob(os.environ["TESSERA_TOOLS"] + "/huggingface-hub-" + os.environ.get("LIB", "0.36.0") + "/**/bin/python", recursive=True)[0]
assert download(node.url)[0] == download(front)[0] == "old"
node.commit("ada/m", {}, {"config.json": b"new"}); time.sleep(2); limited = True
assert download(front)[0] == "new"
got = download(node.url); verdict(got[0] == "new" and got[1] < 10, f"the library returns {got}; the hub refused {len(refused)} requests")
