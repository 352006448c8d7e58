"""Revocations are logged in the cells, and a restore repeats them. A limit on an S3 key is not, so a key that was made read-only after the backup writes again."""
node = Bridge()
def limit(): node.cli("key", "limit", node.key["access_key_id"], "--read-only"); time.sleep(2.5); assert node.s3("PUT", "a", b"x")[0] == 403, "control"
node.restored_after(limit); status = node.s3("PUT", "a", b"x")[0]
verdict(status == 403, f"the read-only key's PUT got a {status}")
