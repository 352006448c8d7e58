"""A gateway is killed while it serves a fetch of huggingface_hub 1.8, and is back after five seconds. The broken connection is hf_xet's first error, and the refused one
its second, which puts 1.4.3 to sleep for up to 2.5 hours. No byte of ours reaches it. In the control, release 2.9 meets the same fault."""
bucket = S3(); node = Node(None, "--config", bucket.config); node.create("ada/m", ADMIN)
node.commit("ada/m", {"w.bin": rnd(3 << 20, 1)}, tok=ADMIN)
def download(release):
    stop(node.p); node.start(); asked, killed = threading.Event(), threading.Event()
    def delay(method, target):
        if method == "GET" and re.search("[0-9a-f]{64}-", target): asked.set(); killed.wait()
    bucket.hook = delay
    program = "from huggingface_hub import hf_hub_download as download; download('ada/m', 'w.bin')"
    env = dict(os.environ, HF_ENDPOINT=node.url, HF_HOME=f"{TMP}/hf-{release}", HF_HUB_DISABLE_TELEMETRY="1")
    PROCS.append(client := subprocess.Popen([f"{os.environ['TESSERA_TOOLS']}/huggingface-hub-{release}/bin/python", "-c", program], env=env, stderr=subprocess.DEVNULL))
    assert asked.wait(60); time.sleep(3)
    stop(node.p); killed.set(); time.sleep(5); node.start()
    try: return True, f"the download ended with exit code {client.wait(60)}"
    except subprocess.TimeoutExpired: return False, f"the download had no end 60 s after the gateway was back; a new request gets {node.get('ada/m', 'w.bin', tok=ADMIN)[0]}"
assert (control := download("2.9.0"))[0] and control[1].endswith(" 0"), control
verdict(*download("1.8.0"))
