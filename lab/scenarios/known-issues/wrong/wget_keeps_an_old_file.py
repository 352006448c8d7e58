"""`wget -N -c --no-if-modified-since` begins with a HEAD whose range starts at the end of the file that it has. If the hub's file is no longer than that, the HEAD gets a 416, even after an
overwrite. wget waits for that reply's body, which never comes. Once its read times out, it says "already fully retrieved", and exits with 0 and the old file.
In the control the new file is longer, and wget gets the documented 412."""
root = os.environ["TESSERA_TOOLS"] + "/downloaders/root"; env = dict(os.environ, HOME=TMP, LD_LIBRARY_PATH=":".join(glob.glob(f"{root}/usr/lib/*-linux-gnu")))
node = Node(); node.create("ada/m", ADMIN)
def wget(path):
    flags = ["-N", "-c", "--no-if-modified-since", "--read-timeout=5", "--tries=1", "--no-proxy", f"--header=Authorization: Bearer {ADMIN}"]
    return subprocess.run([root + "/usr/bin/wget", *flags, f"{node.url}/ada/m/resolve/main/{path}"], cwd=TMP, env=env, capture_output=True, text=True, timeout=25)
def after_overwrite(path, size):
    node.commit("ada/m", {path: rnd(100_000, 1)}, tok=ADMIN); assert wget(path).returncode == 0
    node.commit("ada/m", {path: (new := rnd(size, 2))}, tok=ADMIN); began = time.time(); r = wget(path)
    return r, open(f"{TMP}/{path}", "rb").read() == new, time.time() - began
assert "ERROR 412" in after_overwrite("longer.bin", 200_000)[0].stderr, "control"
r, is_new, took = after_overwrite("same.bin", 100_000)
verdict(is_new or r.returncode != 0, f"wget exited with {r.returncode} after {took:.0f} s, with the {'new' if is_new else 'old'} file")
