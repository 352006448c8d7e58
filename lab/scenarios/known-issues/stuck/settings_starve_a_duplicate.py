"""An owner keeps saving the settings of her public repository, unchanged, while a stranger duplicates it. Its record does not say whether it was hidden in between, so the
duplicate begins anew, and after three tries it gets a 503. There is no fault, and nothing is lost. The control only reads the repository meanwhile."""
T = ADMIN; node = Node(); node.create("ada/m", T); node.commit("ada/m", inline={f"{n}.txt": b"shard %d" % n for n in range(2000)}, tok=T)
bob = node.cli("token", "create", "bob", show=False)[1].strip()
def duplicate(to, changes):
    ended = threading.Event()
    def keep_saving():
        while not ended.wait(.01):
            if changes: call("PUT", node.api("ada/m") + "/settings", {"private": False}, T)
            else: call("GET", node.api("ada/m") + "/refs", None, T)
    other = threading.Thread(target=keep_saving); other.start(); began = time.time()
    try: status = call("POST", node.api("ada/m") + "/duplicate", {"repository": to, "private": True}, bob, timeout=60)[0]
    except OSError: status = "no answer"
    ended.set(); other.join(); say(f"{to}: {status} after {time.time() - began:.1f} s"); return status
assert (control := duplicate("bob/control", False)) == 200, control
verdict((status := duplicate("bob/copy", True)) == 200, f"the duplicate got {status}")
