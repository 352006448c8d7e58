"""Before the switch, a commit carries a purged inline file of 10 kB whose chunks are not stored. The bucket has room for the log's entry, but not for the pack. The legacy hub makes the commit,
the client gets a 503, and the listing and that file answer 507 until there is room. With CONTROL=1 the bucket has no room even for the entry."""
hub, s3 = Legacy(), S3(); R = "ada/m"; small = rnd(5000, 1).hex().encode(); hub.create(R); hub.commit(R, inline={"a.txt": small})
node = Node(hub.url, "--config", s3.config); node.purge(R, small); assert node.get(R, "a.txt")[0] == 404
s3.hook = lambda method, target: method == "PUT" and (os.environ.get("CONTROL") or "markers" not in target) and (507, {}, b"<Error><Code>QuotaExceeded</Code></Error>")
try: node.commit(R, inline={"b.txt": small}); status = 200
except AssertionError as error: status = error.args[0][1]
reads = node.get(R, "b.txt")[0], call("GET", node.api(R) + "/tree/main", None, "ada")[0]
verdict(507 not in reads, f"the commit got {status}; the file and the listing then read {reads}")
