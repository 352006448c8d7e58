"""An object is overwritten after a backup, and its old bytes are collected. The restore takes that for a deletion, so the key is absent and nothing names it.
With the default grace this needs a backup that is over 22 days old."""
node = Bridge(); assert node.s3("PUT", "weights", rnd(1 << 20, 1))[0] == 200
status, said = node.restored_after(lambda: (node.s3("PUT", "weights", rnd(1 << 20, 2)), node.cli("gc", "run", "--grace", "0s"))); answer = node.s3("GET", "weights")[0]
verdict(answer != 404 or "weights" in said, f"the restore exited with {status}, and the key got a {answer}")
