"""An S3 bucket answers every read of one object with a 500. That counts as an outage, so `check` says to try again, and names no file. The control is the same object with wrong bytes."""
def check(name, is_failing):
    s3 = S3(); node = Node(None, "--config", s3.config, "--patience", "3s", data=name); node.create("ada/m", ADMIN); node.commit("ada/m", {"w.bin": rnd(3_000_000, 1)}, tok=ADMIN)
    (pack,) = [key for key, content in s3.objects.items() if len(content) > 2_900_000]
    if is_failing: s3.hook = lambda method, target: (500, {}, b"<Error><Code>InternalError</Code></Error>") if method == "GET" and pack in target else None
    else: s3.objects[pack] = bytes(len(s3.objects[pack]))
    code, said = node.cli("check", "--read-data"); return code, "w.bin" in said
assert check("control", False) == (6, True), "control"
code, is_named = check("node", True); verdict(is_named, f"check exits with {code}, and names the file: {is_named}")
