"""An owner keeps uploading and purging a file that no commit has, without a pause. A duplicate of her 10,000 files needs a gap between purges in which to read
their records once, so it gets no answer for as long as she goes on. The control uploads and does not purge."""
T = ADMIN; node = Node(); node.create("ada/m", T)
for start in range(0, 10_000, 2000): node.commit("ada/m", inline={f"{n}.txt": b"shard %d" % n for n in range(start, start + 2000)}, tok=T)
def duplicate(to, purges):
    ended = threading.Event()
    def keep_writing():
        while not ended.is_set():
            node.upload("ada/m", data := os.urandom(3000), T)
            if purges: node.purge("ada/m", data, T)
    writer = threading.Thread(target=keep_writing); writer.start(); began = time.time()
    try: status = call("POST", node.api("ada/m") + "/duplicate", {"repository": to}, T, timeout=60)[0]
    except OSError: status = "no answer"
    ended.set(); writer.join(); say(f"{to}: {status} after {time.time() - began:.0f} s"); return status
assert (control := duplicate("ada/control", False)) == 200, control
verdict((status := duplicate("ada/copy", True)) == 200, f"the duplicate got {status}")
