"""served: huggingface_hub 2.8 downloads a file, which is then overwritten. Another process with that token sends a GET with no HEAD and no cookies, as `HfFileSystem.get_file`
does after a fork. That gets a 503, which the library does not retry. With CONTROL=1 nothing was downloaded before."""
node = Node(); node.create("ada/m", ADMIN); node.commit("ada/m", {"w.bin": rnd(300_000, 1)}, tok=ADMIN)
def ask(method): return call(method, node.url + "/ada/m/resolve/main/w.bin", None, ADMIN, {"User-Agent": "hf_hub/2.8.0"})[0]
assert os.environ.get("CONTROL") or ask("HEAD") == ask("GET") == 200; node.commit("ada/m", {"w.bin": rnd(300_000, 2)}, tok=ADMIN)
statuses = [ask("GET"), ask("GET")]; verdict(statuses == [200, 200], f"two tries got {statuses}")
