"""An owner keeps hiding and showing her repository while she duplicates it. Each change of its settings makes the duplicate begin anew, and after three tries it gets a 503.
There is no fault, and nothing is lost. The control only reads the repository meanwhile."""
T = ADMIN; node = Node(); node.create("ada/m", T); node.commit("ada/m", inline={f"{n}.txt": b"shard %d" % n for n in range(2000)}, tok=T)
def duplicate(to, changes):
    ended = threading.Event()
    def keep_changing(private=False):
        while not ended.wait(.01):
            private = not private
            if changes: call("PUT", node.api("ada/m") + "/settings", {"private": private}, T)
            else: call("GET", node.api("ada/m") + "/refs", None, T)
    other = threading.Thread(target=keep_changing); other.start(); began = time.time()
    try: status = call("POST", node.api("ada/m") + "/duplicate", {"repository": to, "private": True}, T, timeout=60)[0]
    except OSError: status = "no answer"
    ended.set(); other.join(); say(f"{to}: {status} after {time.time() - began:.1f} s"); return status
assert (control := duplicate("ada/control", False)) == 200, control
verdict((status := duplicate("ada/copy", True)) == 200, f"the duplicate got {status}")
