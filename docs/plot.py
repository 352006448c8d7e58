"""Draws performance.svg from the tables in performance.md and space.md. It needs matplotlib."""

from pathlib import Path

import matplotlib.pyplot as plt

PANELS = {
    "On-time Gb/s\none embedded node": {
        "baseline": [48.1, 48.1, 44.1],
        "0.1.0": [52.4, 48.1, 52.4],
    },
    "GB for each processor second\nwarm 10 MiB ranges": {
        "nginx": [3.52, 3.57, 3.94],
        "Tessera": [1.75, 1.65, 1.45],
        "stand-in": [1.46, 1.25, 1.07],
        "Shardline": [0.26, 0.22, 0.24],
    },
    "Stored over pushed\nfour kinds of chain": {
        "Tessera": [0.219, 0.321, 0.130, 0.226],
        "borg, tuned": [0.255, 0.374, 0.153, 0.265],
        "restic": [0.325, 0.750, 0.270, 0.545],
        "borg": [0.338, 0.849, 0.348, 0.686],
    },
}

plt.rcParams.update({"svg.fonttype": "none", "svg.hashsalt": "tessera", "font.size": 9})
figure, panels = plt.subplots(1, len(PANELS), figsize=(10, 2.8), layout="constrained")
for panel, (title, rows) in zip(panels, PANELS.items()):
    for name, runs in rows.items():
        is_ours = name in ("Tessera", "0.1.0")
        panel.bar(name, sum(runs) / len(runs), color="#2a7f9e" if is_ours else "#c4c9cf")
        panel.plot([name] * len(runs), runs, "k.")
    panel.set_title(title)
    panel.spines[["top", "right"]].set_visible(False)
figure.savefig(Path(__file__).with_name("performance.svg"), metadata={"Date": None})
