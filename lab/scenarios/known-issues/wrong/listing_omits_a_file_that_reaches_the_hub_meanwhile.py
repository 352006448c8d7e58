# Before the switch, `lfs-files` leaves out a file that was served before the listing began, and still is. Found by the recorder (embedded `load`, seed 29448165).
# Promise: P20 and P3 (one order explains all answers about a file); another route to `listing_omits_served_upload`. The upload is not yet acknowledged.
# Trigger: a slow or paused hub takes the gateway's copy of an upload between two of the listing's questions. CONTROL=1 lets it arrive after the listing.
# Cause: `There::only_here` (hub-takeover/src/forward/objects.rs) takes the roots that the hub's list lacks, and then drops those that the hub says it HAS.
#   A file that reaches the hub between its list and that `has` is in neither set.
CONTROL = bool(os.environ.get("CONTROL"))
hub = Legacy(); proxy = Proxy(hub.url); node = Node(proxy.url); repo, data = "ada/m", rnd(300_000, 1)
node.create(repo); node.commit(repo, {"old.bin": rnd(5000, 2)})
def download():
    st, b, _ = call("POST", f"{node.url}/{repo}.git/info/lfs/objects/batch", {"operation": "download", "objects": [{"oid": sha(data), "size": len(data)}]}, "ada")
    act = (json.loads(b)["objects"][0].get("actions") or {}).get("download")
    return bool(act) and call("GET", act["href"], None, None, act.get("header"))[1] == data
def listed():
    st, b, _ = call("GET", node.api(repo) + "/lfs-files", None, "ada"); assert st == 200, (st, b); return sha(data) in b.decode()
resume, armed = threading.Event(), []
def hook(method, target, forward):
    if method == "POST" and "objects/batch" in target and armed == ["upload"]: armed.append("held"); resume.wait(20)
    if "lfs-files" in target and not CONTROL and not resume.is_set():
        answer = forward(); resume.set(); sender.join(); return answer
st, b, _ = call("POST", f"{node.url}/{repo}.git/info/lfs/objects/batch", {"operation": "upload", "objects": [{"oid": sha(data), "size": len(data)}]}, "ada")
act = json.loads(b)["objects"][0]["actions"]["upload"]
proxy.hook = hook; armed.append("upload")
sender = threading.Thread(target=lambda: say("the upload got", call("PUT", act["href"], data, None, act.get("header"))[0])); sender.start()
time.sleep(1.5); before = download(); during = listed(); resume.set(); sender.join()
say("held:", armed, "; downloaded before:", before, "; listed then:", during, "; downloaded after:", download(), "; listed after:", listed())
assert before, "the file was not served while the hub's copy was held"
verdict(during, "a file that was served before the listing began is " + ("listed" if during else "left out"))
