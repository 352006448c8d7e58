"""A file is pulled, and a commit then puts a folder in its place. The same pull now fails with "File exists" and exit code 2: "the command or a setting is wrong".
What is in the way in the destination is a conflict, which has code 5. In the control, the pull succeeds once the file has been removed."""
node = Node(); token = node.cli("token", "create", "ada", show=False)[1].strip(); node.create("ada/m", token)
env = dict(os.environ, TESSERA_URL=node.url, TESSERA_TOKEN=token, XDG_CACHE_HOME=f"{TMP}/cache")
def pull():
    r = subprocess.run([BIN + "/tessera", "pull", "ada/m", "--to", f"{TMP}/out"], env=env, capture_output=True, text=True, timeout=30)
    say("exit", r.returncode, r.stderr.strip()[-200:]); return r.returncode
node.commit("ada/m", inline={"weights": b"whole"}, tok=token); assert pull() == 0
node.commit("ada/m", inline={"weights/1": b"part"}, delete=["weights"], tok=token); code = pull()
if code: os.remove(f"{TMP}/out/weights"); assert pull() == 0, "control"
verdict(code in (0, 5), f"the pull exited with {code}")
