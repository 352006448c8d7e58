"""Version 0.1 switches a repository whose default is master, on a hub whose git is closed to the operator. After the upgrade HEAD still means an older main. With CONTROL=1 this release switches it."""
hub = GitLegacy(); hub.create("bob/other", "bob"); hub.create("ada/m"); hub.commit("ada/m", inline={"a.txt": b"old"}); assert hub.branch("ada/m", "master") == 200
hub.commit("ada/m", inline={"a.txt": b"new"}, branch="master")
hub.set_default("master")
assert hub.get("ada/m", "a.txt", "HEAD") == (200, b"new")
proxy = Proxy(hub.url); proxy.hook = lambda m, t, f: (403, {}, b"") if "git-upload-pack" in t else None
node = upgraded(proxy.url); node.says_off()
read = node.get("ada/m", "a.txt", "HEAD"); verdict(read == (200, b"new"), f"HEAD gives {read}")
