"""A bucket has no history, so its commit ids are judged by the time of each key's write. A PUT that took its time before an id was given out,
and commits afterwards, shows under that id. So one id gives two contents for one path. It needs a development build, which has gates."""
os.environ["TESSERA_GATES"] = TMP; gate = TMP + "/keys-before-commit"; node = Bridge(); node.s3("PUT", "p", b"one")
with open(gate, "w") as f: f.write("first")
slow = threading.Thread(target=node.s3, args=("PUT", "p", b"two")); slow.start()
while not os.path.exists(gate + ".reached"): time.sleep(.01)
time.sleep(.05); node.s3("PUT", "other", b"x"); commit = json.loads(call("GET", node.api("ada/bkt.s3"), token=ADMIN)[1])["sha"]
read = lambda: call("GET", f"{node.url}/ada/bkt.s3/resolve/{commit}/p", token=ADMIN)[:2]
before = read(); assert before == (200, b"one"), before; os.unlink(gate); slow.join(); after = read()
verdict(after != (200, b"two"), f"one commit gave {before[1]} and then {after[1]}")
