"""In a store that has always had one copy, a cell is destroyed and stays silent for six times `--lost-after`. `cell retire 1 --give-up` is then held up for good (without --no-wait it never returns),
although `--help` says that it goes on "without all of a cell that has been silent for --lost-after". A small regression: 673b733c retires it. The message names the way out, a check and a second order.

Trigger: one lost cell, in a store that has never drained or copied anything. `--lost-after` is 5 s here in place of ten minutes.
Cause: `has_been_long_silent` (crates/copies/src/survey.rs) reads the survey, and `keep_surveying` makes none until `layout.has_copied()`. The control drains and activates a cell beforehand."""
T, cells, text = ADMIN, [], ""
for _ in range(2): cells.append(S3()); text += open(cells[-1].config).read()
open(cells[0].config, "w").write(text); node = Node(None, "--config", cells[0].config); assert node.create("ada/m", T) == 200
if os.environ.get("CONTROL"): node.cli("cell", "drain", "1", show=False); node.cli("cell", "activate", "1", show=False)
for n in range(12): node.commit("ada/m", {f"w{n}": rnd(300_000, n)}, tok=T)
assert node.cli("cell", "copies", "1", "--lost-after", "5s", show=False)[0] == 0; cells[1].hook = lambda *_: (404, {}, b"<Error><Code>NoSuchBucket</Code></Error>"); time.sleep(30)
assert node.cli("cell", "retire", "1", "--give-up", "--no-wait", show=False)[0] == 0; end = time.time() + 50
while (state := json.loads(node.cli("cell", "list", "--json", show=False)[1])["cells"][1]["state"]) != "retired" and time.time() < end: time.sleep(1)
node.cli("cell", "list"); verdict(state == "retired", f"after the order the cell is {state}")
