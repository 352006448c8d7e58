"""kept: a gateway acknowledges a commit. The legacy hub then denies that repository and seems empty, for as long as a creation of the same name takes. The creation succeeds,
and in the end that name lacks the commit's file. This replays a schedule of the simulation, which a change to the product's calls can deal anew."""
done = subprocess.run([BIN + "/tessera-lab", "simulate", "--story", "lies", "--replay", "707003975"], capture_output=True, text=True, timeout=120)
broken = re.search(r"\w+ is broken: .*", done.stdout + done.stderr)
assert broken or done.returncode == 0, done.stderr[-300:]
verdict(not broken, broken[0] if broken else "every promise is kept")
