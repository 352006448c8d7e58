"""The default branch was once master and has long been main. Version 0.1 switches the repository. During one verify a stale replica answers the description and git, and HEAD means master for good."""
hub = GitLegacy(); hub.create("bob/other", "bob"); hub.create("ada/m"); hub.commit("ada/m", inline={"a.txt": b"old"}); assert hub.branch("ada/m", "master") == 200
hub.set_default("master"); proxy = Proxy(hub.url)
stale = {p: call("GET", hub.url + p, None, "op")[:2] for p in ["/api/models/ada/m", "/ada/m.git/info/refs?service=git-upload-pack"]}
hub.set_default("main"); hub.commit("ada/m", inline={"a.txt": b"new"})
node = upgraded(proxy.url)
assert node.get("ada/m","a.txt","HEAD")==(200,b"new")
def lie(m,t,f):
    if m=="GET" and (r:=stale.get(t) or stale.get(urlsplit(t).path)): return 200,{"Content-Type":"application/json"},r[1]
proxy.hook=lie; node.says_off(); proxy.hook=lambda *a: None; off=node.says_off()
read=node.get("ada/m","a.txt","HEAD"); verdict(read==(200,b"new"), f"HEAD gives {read}, hub's {hub.get('ada/m','a.txt','HEAD')}; may be turned off: {off}")
