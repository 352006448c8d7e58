# `busy_repository_never_switches_on_a_slow_hub` with six committers, each on a branch: not switched after nine minutes, and writes now wait up to 28 s.
# Promise: P27; switch.md ("writes also wait between attempts, so that the next seal finds nothing new"). Not run on 673b733c, which fails with one committer.
# Trigger: a hub that takes 1.2 s for each request, and plain use. CONTROL=1 has three committers. It takes nearly ten minutes.
# Cause (from the code and the timings): `switch` (crates/hub-takeover/src/switch/mod.rs) writes the hold once for each seal, and it lasts 25 s. The import
#   under the broken seal takes longer, so writes get in again, and the three QUIET_SEALS are spent before the backlog is gone.
def start_hub(at, *flags):
    hub = Legacy.__new__(Legacy); hub.port = at; hub.url = f"http://127.0.0.1:{at}"
    hub.p = spawn([BIN + "/tessera-lab", "legacy-hub", "--listen", f"127.0.0.1:{at}", "--operator-token", "op", "--data", TMP + "/legacy", "--git", "--user", "ada:ada", "--user", "bob:bob", *flags], hub.url + "/api/models"); return hub
N, W = 1, 3 if os.environ.get("CONTROL") else 6; R = [f"ada/m{i}" for i in range(N)]
hub = start_hub(port()); hub.create("bob/m", "bob")
for r in R: hub.create(r); hub.commit(r, {"w.bin": rnd(50_000, 1)})
node = Node(hub.url)
for r in R: node.commit(r, inline={"log.txt": b"0"}); [node.branch(r, f"b{w}") for w in range(W)]
assert node.migrate("--no-switch") == 0
stop(hub.p); hub = start_hub(hub.port, "--delay", "1200ms"); go, commits, lat, fails = True, [], [], []
def write(r, b): n = os.urandom(4).hex(); t = time.time(); node.commit(r, inline={n: n.encode()}, branch=b); commits.append((r, b, n)); lat.append(round(time.time() - t)); time.sleep(.3)
def read(r): assert call("GET", node.api(r) + "/refs")[0] == 200; time.sleep(.3)
def repeat(step, *a):
    while go:
        t = time.time()
        try: step(*a)
        except (AssertionError, OSError) as error: go and say("failed:", round(time.time() - t), error); time.sleep(1)
for r in R:
    for a in [(read, r)] + [(write, r, f"b{w}") for w in range(W)]: threading.Thread(target=repeat, args=a, daemon=True).start()
t0 = time.time(); node.cli("migrate", "start", show=False); code = node.cli("migrate", "wait", "--timeout", "280s", "-q")[0] and node.cli("migrate", "wait", "--timeout", "270s", "-q")[0]; os.system(f"grep -E \"broke a seal|switched\" {TMP}/log | cut -c1-19,60-"); go = False; took = time.time() - t0; time.sleep(1)
node.cli("migrate", "status")
lost = [c for c in commits if node.get(c[0], c[2], c[1]) != (200, c[2].encode())] if code == 0 else None
verdict(code == 0, f"N{N} W{W} code {code} in {took:.0f}; {len(commits)} commits lost {lost}, {open(TMP + '/log').read().count('broke a seal')} broken; longest writes {sorted(lat)[-10:]}")
