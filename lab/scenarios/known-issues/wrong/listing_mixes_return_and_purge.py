"""An answer rests on one moment. A branch has 20,000 files, of which the first and the last are uploaded again and purged in turn, so that one of them is there at every moment.
Their records are read by different calls, and a listing can show neither. This is a race. CONTROL=1 has only 400 files."""
hub = Legacy(); a, z = rnd(1000, 1), rnd(1000, 2); hub.create("ada/m"); count = 400 if os.environ.get("CONTROL") else 20_000
hub.commit("ada/m", {"a": a, "z": z}); node = Node(hub.url); assert node.migrate() == 0; mixed, lists = [], 0
for first in range(0, count, 2000): node.commit("ada/m", inline={f"m/{n}": b"%d" % n for n in range(first, min(count, first + 2000))})
def swap():
    while time.time() < end and not mixed:
        for content in (a, z): node.purge("ada/m", content); time.sleep(0.02); node.upload("ada/m", content)
end = time.time() + 40; swapping = threading.Thread(target=swap); swapping.start()
while time.time() < end and not mixed:
    status, body = call("GET", node.api("ada/m"), None, "ada")[:2]; lists += 1
    if status == 200 and not {"a", "z"} & {it["rfilename"] for it in json.loads(body)["siblings"]}: mixed.append(lists)
swapping.join(); verdict(not mixed, f"of {lists} listings, {len(mixed)} showed neither file")
