"""Version 0.1 copies a repository with a merge. A user commits to a branch made before the merge. After the upgrade it never switches. With CONTROL=1 this release copies it."""
hub = GitLegacy(); hub.create("bob/other", "bob"); hub.create("ada/m"); before = hub.push_merge("ada/m")
node = upgraded(hub.url, "--no-switch")
assert node.branch("ada/m", "fix", startingPoint=before) == 200; node.commit("ada/m", inline={"x": b"x"}, branch="fix")
def go(*flags): node.cli("migrate", "start", *flags, show=False); return node.cli("migrate", "wait", "--timeout", "12s")[0]
go(); node.says_off(); code = go()
verdict(code == 0, f"migrate wait exits with {code}")
