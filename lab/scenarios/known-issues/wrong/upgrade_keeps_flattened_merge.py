"""Version 0.1 switches a repository with a merge. After the upgrade, a commit from before the merge lists one that is not its ancestor. With CONTROL=1 this release switches it."""
def log(site, rev): st, b, h = call("GET", f"{site.api('ada/m')}/commits/{rev}?limit=1000", None, "ada"); return [c["title"] for c in json.loads(b)] if st == 200 else st
hub = GitLegacy(); hub.create("bob/other", "bob"); hub.create("ada/m"); before = hub.push_merge("ada/m")
node = upgraded(hub.url); node.says_off()
ours, theirs = log(node, before), log(hub, before); verdict(ours == theirs, f"the history is {ours}, and on the hub {theirs}")
