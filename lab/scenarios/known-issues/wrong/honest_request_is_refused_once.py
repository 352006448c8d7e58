"""served: huggingface_hub 0.34 downloads a file of over 16 MiB, which is then overwritten. Another process with that token sends a GET with no HEAD and no cookies, as `HfFileSystem.get_file`
does after a fork. That gets a 503, which the library does not retry. With CONTROL=1 nothing was downloaded before."""
node = Node(); node.create("ada/m", ADMIN); node.commit("ada/m", {"w.bin": rnd(17 << 20, 1)}, tok=ADMIN)
def ask(method): return call(method, node.url + "/ada/m/resolve/main/w.bin", None, ADMIN, {"User-Agent": "hf_hub/0.34.4"})[0]
assert os.environ.get("CONTROL") or ask("HEAD") == ask("GET") == 200; node.commit("ada/m", {"w.bin": rnd(17 << 20, 2)}, tok=ADMIN)
statuses = [ask("GET"), ask("GET")]; verdict(statuses == [200, 200], f"two tries got {statuses}")
