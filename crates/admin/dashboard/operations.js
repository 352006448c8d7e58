// Background work and the audit log.

import { call } from "./api.js";
import { element, figures, note, paceControls, show, table } from "./dom.js";
import { bytes, count, counted, duration, since } from "./units.js";

const controls = (job) => paceControls(job,
  (paused) => call(`pace/${job}`, { paused }),
  (limit) => call(`pace/${job}`, { bytes_per_second: limit ?? 0 }));
const showCollectionPace = controls("collection");
const showScrubPace = controls("scrub");

function describeRunning({ began_at, phase, progress }) {
  const total = progress?.total ? ` of ${count(progress.total)}` : "";
  return note(`Running for ${since(began_at)}: ${phase}${progress ? `, ${count(progress.done)}${total} ${progress.unit}` : ""}.`);
}

// Each refresh returns what is wrong, for the top of the page.

export async function refreshCollection() {
  const { pace, running, last_run: last } = await call("collection");
  showCollectionPace(pace.paused, pace.bytes_per_second, "default rate");
  const underWay = running.map(describeRunning);
  if (!last) return show("collection", ...underWay, running.length === 0 && note("No collection has run yet."));
  const { report } = last;
  show("collection",
    ...underWay,
    figures([bytes(report.freed_bytes), "freed"], [bytes(report.condemned_bytes), "condemned"], [count(report.compacted_packs), "packs compacted"]),
    note(`The last run ended ${since(last.ended_at)} ago, and took ${duration(report.seconds)}.`),
    report.held_back_bytes > 0 && note(`Its cap held back ${bytes(report.held_back_bytes)}.`));
  return [last.error && `The last collection failed: ${last.error}`];
}

export async function refreshScrub() {
  const { pace, damage } = await call("scrub");
  showScrubPace(pace.paused, pace.bytes_per_second, "default rate");
  const describe = (file) => element("span", { title: file.problem }, `${file.repository}: ${file.path ?? file.sha256}`);
  show("scrub",
    figures([count(damage.count), "files known to be damaged"]),
    damage.count > 0 && table(damage.files, ["Upload a file again to heal it", describe, "wide"]));
  return [damage.count && `${counted(damage.count, "file is", "files are")} damaged.`];
}

export async function refreshAudit() {
  const entries = await call("audit?days=7&limit=50");
  const describe = ({ action, detail, status }) =>
    element("span", { title: `${action} ${detail}`, class: status >= 400 ? "bad" : undefined }, action.replace("/api/", ""));
  show("audit", entries.length === 0 ? note("Nothing in the last week.") : table(entries,
    ["What", describe, "wide"],
    ["Who", (entry) => entry.actor],
    ["Ago", (entry) => since(entry.at), "number"]));
}
