"""A disk decays between two runs of `migrate verify`, and leaves the object's length, ETag and time as they were. The second run relies on the first,
and says that the legacy hub can be turned off, although it has the only sound copy."""
hub = Legacy(); hub.create("ada/m"); weights = rnd(2 << 20, 1); hub.commit("ada/m", {"w.bin": weights})
s3 = S3(); node = Node(hub.url, "--config", s3.config); assert node.migrate() == 0 and node.says_off()
key = max(s3.objects, key=lambda key: len(s3.objects[key])); pack = bytearray(s3.objects[key]); pack[1 << 20] ^= 1; s3.objects[key] = bytes(pack)
says_off = node.says_off()
verdict(not says_off, "verify says that the hub can be turned off, although our only copy is damaged" if says_off else "verify noticed")
