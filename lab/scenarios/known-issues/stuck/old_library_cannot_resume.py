"""huggingface_hub 0.36, with Xet switched off, has part of a file of over 16 MiB, and is run again. Its first connection is closed, as by a
gateway that is restarting. It tries again, and then resumes without the cookie of its HEAD. If a client of the library was ever given another
version of that path, the resume gets a 412, although the file has not changed meanwhile. The control is the same with the first version."""
T = ADMIN; node = Node(); node.create("ada/m", T); python = os.environ["TESSERA_TOOLS"] + "/huggingface-hub-0.36.0/bin/python"
listener, may_break, may_close = socket.create_server(("127.0.0.1", 0)), threading.Semaphore(0), threading.Semaphore(0)
def relay(source, sink, count=0):
    try:
        while data := source.recv(30_000):
            sink.sendall(data)
            if (count := count + len(data)) > 12 << 20 and may_break.acquire(blocking=False): break
        sink.shutdown(socket.SHUT_RDWR)
    except OSError: pass
def accept():
    while near := listener.accept()[0]:
        if may_close.acquire(blocking=False): near.close(); continue
        far = socket.create_connection(("127.0.0.1", node.port))
        for ends in ((near, far), (far, near)): threading.Thread(target=relay, args=ends, daemon=True).start()
threading.Thread(target=accept, daemon=True).start()
def download(data, home):
    env = {"HF_ENDPOINT": f"http://127.0.0.1:{listener.getsockname()[1]}", "HF_TOKEN": T, "HF_HOME": home, "HF_HUB_DISABLE_XET": "1"}
    done = subprocess.run([python, "-c", "import huggingface_hub as h; print(h.hf_hub_download('ada/m', 'a.bin'))"], env=env, capture_output=True, text=True)
    if done.returncode: return re.search("412 Client Error|IncompleteRead", done.stderr)[0]
    assert open(done.stdout.strip(), "rb").read() == data; return "ok"
def commit_and_resume_twice(seed):
    node.commit("ada/m", {"a.bin": (data := rnd(17 << 20, seed))}, tok=T); home = tempfile.mkdtemp(dir=TMP)
    may_break.release(); assert download(data, home) == "IncompleteRead"
    may_close.release(); return [download(data, home) for _ in range(2)]
assert (control := commit_and_resume_twice(1)) == ["ok", "ok"], control
first, again = commit_and_resume_twice(2)
verdict(first == again == "ok", f"the resume ended with {first}, and with {again} when it was run once more")
