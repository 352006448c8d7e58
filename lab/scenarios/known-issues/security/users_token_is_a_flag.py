"""P117 and configuration.md say that no secret is a flag. That holds for a node, but the users' commands take `--token`, and even the operator's token works there.
It is optional, since TESSERA_TOKEN does the same, and to remove it would break scripts. The control is `serve`, which has only flags for files."""
def has_flag(command): return "--token <" in subprocess.check_output([BIN + "/tessera", command, "--help"], text=True)
assert not has_flag("serve"), "control"
node = Node(); assert node.create("ada/m", ADMIN, private=True) == 200; node.commit("ada/m", inline={"f": b"1"}, tok=ADMIN)
code = node.cli("ls", "ada/m", "--url", node.url, "--token", ADMIN, show=False)[0]
verdict(code != 0, f"`ls --token SECRET` of a private repository exits {code}")
