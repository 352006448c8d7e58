"""An owner replaces the shards of a branch of 30,000 files one by one, and purges each old version, without a pause. A listing of that branch begins anew whenever it
meets both a commit and the purge of one of its files, so it gets no answer for as long as she goes on. In the control, she purges nothing."""
T = ADMIN; node = Node(); node.create("ada/m", T); texts = [b"shard %d" % n for n in range(30_000)]; numbers = iter(range(len(texts)))
for start in range(0, len(texts), 2000): node.commit("ada/m", inline={f"{n}.txt": texts[n] for n in range(start, start + 2000)}, tok=T)
def listing(purges):
    ended = threading.Event()
    def keep_replacing():
        while not ended.is_set():
            n = next(numbers); node.commit("ada/m", inline={f"{n}.txt": b"new %d" % n}, tok=T)
            if purges: node.purge("ada/m", texts[n], T)
    writer = threading.Thread(target=keep_replacing); writer.start(); time.sleep(1); began = time.time()
    try: status = call("GET", node.api("ada/m") + "/revision/main", token=T, timeout=40)[0]
    except OSError: status = "no answer"
    ended.set(); writer.join(); say(f"{status} after {time.time() - began:.0f} s"); return status
assert (control := listing(False)) == 200, control
verdict((status := listing(True)) == 200, f"the listing got {status}")
