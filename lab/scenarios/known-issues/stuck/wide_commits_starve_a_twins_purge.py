"""Before the switch, a branch has the same bytes inline and as a large file. Four writers commit another file, each to its own branch, and the legacy hub takes 20 ms for a request.
Its path shares its record with the large file's, as one path of a wide commit is likely to. The purge of those bytes searches again after every commit, and gets a 503 after two minutes.
With CONTROL=1 the branch has them only as a large file."""
hub = Legacy(); proxy = Proxy(hub.url); R = "ada/m"; text = b"a small file\n" * 100; hub.create(R); [hub.branch(R, f"b{i}") for i in range(4)]
hub.commit(R, {"large": text}, {} if os.environ.get("CONTROL") == "1" else {"config.json": text}); node = Node(proxy.url)
if os.environ.get("CONTROL") == "switched": node.migrate()
proxy.hook = lambda *a: time.sleep(.02); done, commits = threading.Event(), []
def write(branch):
    while not done.is_set(): commits.append(node.commit(R, inline={"log105": b"%d" % len(commits)}, branch=branch)); time.sleep(random.random() / 50)
writers = [threading.Thread(target=write, args=(f"b{i}",)) for i in range(4)]; [it.start() for it in writers]; time.sleep(1); began = time.time()
status = call("POST", node.api(R) + "/lfs-files/batch", {"deletions": {"sha": [sha(text)]}}, "ada", timeout=170)[0]; took = time.time() - began; done.set(); [it.join() for it in writers]
verdict(status == 200, f"the purge got {status} after {took:.1f} s, beside {len(commits)} commits")
