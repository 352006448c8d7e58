"""production.md promises a rolling upgrade. huggingface_hub gets an upload URL from version 0.1, with a legacy token, for a repository that has not switched. The node is
upgraded before the PUT. The URL does not carry the token, which the hub must be shown, so it gets a 503. git-lfs then asks for a new URL, but the library only
repeats the PUT, and fails. The control is the same call again, which succeeds."""
OLD = os.environ.get("TESSERA_0_1", BIN + "-0.1")                                     # a folder with the `tessera` of version 0.1
class Old(Node):
    """A node of version 0.1, until upgrade() replaces its binary."""
    is_old = True
    def using(s, act):
        global BIN; new, BIN = BIN, OLD if s.is_old else BIN
        try: return act()
        finally: BIN = new
    def start(s, legacy=None, token="op"): s.legacy = legacy; s.using(lambda: Node.start(s, legacy, token))
    def cli(s, *words, **more): return s.using(lambda: Node.cli(s, *words, **more))
    def upgrade(s): s.p.terminate(); s.p.wait(); s.is_old = False; s.start(s.legacy)
L = Legacy(); L.create("ada/m"); node = Old(L.url); front = Proxy(node.url)
front.hook = lambda method, *_: node.upgrade() if method == "PUT" and node.is_old else None
def uploads():
    program = "import huggingface_hub as h; h.upload_file(path_or_fileobj=bytes(11_000_000), path_in_repo='w.bin', repo_id='ada/m', token='ada')"
    env = dict(os.environ, HF_ENDPOINT=front.url, HF_HOME=TMP + "/hf", HF_HUB_DISABLE_XET="1")
    return subprocess.run([os.environ["TESSERA_TOOLS"] + "/huggingface-hub-0.36.0/bin/python", "-c", program], env=env, capture_output=True).returncode == 0
across = uploads(); assert uploads(), "control"
verdict(across, "an upload across the upgrade " + ("succeeds" if across else "fails"))
