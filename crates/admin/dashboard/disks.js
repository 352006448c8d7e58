// The store's own disks. The card stays hidden without any, and does not grow with their number.

import { call } from "./api.js";
import { bar, dot, element, figures, find, note, show, table } from "./dom.js";
import { bytes, count, counted, since } from "./units.js";

const STATE_COLOURS = { silent: "red", replaced: "red", draining: "amber", drained: "amber", up: "green" };
const MOST_ROWS = 12;

const freeShare = (disk) => disk.free_bytes / disk.total_bytes || 0;
const urgency = (disk) => Object.keys(STATE_COLOURS).indexOf(disk.state);

/** Returns what is wrong, for the top of the page. */
export async function refreshDisks() {
  const { disks, volumes, short_of_copies, one_copy, no_copy, moving, places, wanted_places, problem } = await call("disks");
  find("#disks").hidden = disks.length === 0;
  const up = disks.filter((disk) => disk.state === "up");
  const [free, total] = ["free_bytes", "total_bytes"].map((field) => up.reduce((sum, disk) => sum + disk[field], 0));
  const rows = disks.toSorted((left, right) => urgency(left) - urgency(right) || freeShare(left) - freeShare(right));
  show("disks",
    figures([`${count(up.length)} of ${count(disks.length)}`, "disks up"], [bytes(free), `free of ${bytes(total)}`],
      [count(volumes), "volumes"], [count(short_of_copies), "short of copies"], [count(moving), "being copied"],
      [`${places} of ${wanted_places}`, "keep the logs"]),
    bar([1 - free / total, free / total < 0.15 ? "amber" : "green"]),
    table(rows.slice(0, MOST_ROWS),
      ["Machine", (disk) => element("span", { title: disk.id }, dot(STATE_COLOURS[disk.state], disk.machine))],
      ["Folder", (disk) => disk.path, "wide"],
      ["State", (disk) => (disk.state === "silent" ? `silent for ${since(disk.silent_since)}` : disk.state)],
      ["Logs", (disk) => (disk.is_place ? "yes" : "")],
      ["Volumes", (disk) => count(disk.volumes), "number"],
      ["Free", (disk) => bytes(disk.free_bytes), "number"]),
    rows.length > MOST_ROWS && note("Those that need attention come first, and then the fullest. tessera disks list shows all."));
  const silent = disks.filter((disk) => disk.state === "silent").length;
  return [
    silent && `${counted(silent, "disk does", "disks do")} not answer.`,
    short_of_copies && `${counted(short_of_copies, "volume is", "volumes are")} short of copies: ${count(one_copy)} with one, and ${count(no_copy)} with none.`,
    problem && `A repair is held up: ${problem}`,
  ];
}
