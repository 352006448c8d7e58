// How much of the estate has moved, by account, and what is stuck.

import { call } from "./api.js";
import { bar, dot, element, figures, find, legend, note, paceControls, show, table } from "./dom.js";
import { bytes, count, duration, percent, rate } from "./units.js";

const PHASES = {
  not_started: "Not started. `tessera migrate plan` says what it would take.",
  running: "Running. Both kinds of client keep working throughout.",
  paused: "Paused. Clients are served as before.",
  idle: "All that was asked for is done. `tessera migrate start` takes the rest.",
  switched: "Every repository is switched. `tessera migrate verify` comes next.",
  verified: "Verified: the legacy store can be turned off.",
};

const showPace = paceControls("migration",
  (paused) => call(`migration/${paused ? "pause" : "resume"}`, {}),
  (limit) => call("migration/rate", { bytes_per_second: limit }));

const total = (tally) => tally.legacy + tally.converting + tally.switched;
const progress = (tally) => bar([tally.switched / total(tally), "green"], [tally.converting / total(tally), "amber"]);

export async function refreshMigration() {
  // A node with no legacy hub calls the question invalid.
  const status = await call("migration").catch((error) => {
    if (error.kind !== "invalid") throw error;
  });
  find("#migration").hidden = !status;
  find("#blocked").hidden = !status?.blocked.length;
  if (!status) return;

  const tally = status.repositories;
  showPace(status.phase === "paused", status.limit_bytes_per_second, "no limit");
  show("migration",
    figures(
      [total(tally) ? percent(tally.switched / total(tally)) : "–", "of repositories switched"],
      [status.seconds_left ? duration(status.seconds_left) : "–", "left, roughly"],
      [rate(status.bytes_per_second), "being copied"]),
    progress(tally),
    legend(
      dot("green", `${count(tally.switched)} switched`),
      dot("amber", `${count(tally.converting)} converting`),
      dot("grey", `${status.complete ? "" : "at least "}${count(tally.legacy)} legacy`),
      tally.blocked > 0 && dot("red", `${count(tally.blocked)} stuck`)),
    note(`${bytes(tally.found_bytes - tally.left_bytes)} copied of ${bytes(tally.found_bytes)} found so far.`),
    note(PHASES[status.phase].split("`").map((text, index) => (index % 2 ? element("code", {}, text) : text))));
  show("accounts", table(status.accounts,
    ["Most left to copy first", (each) => each.account, "wide"],
    ["Progress", progress],
    ["Switched", (each) => `${count(each.switched)} of ${count(total(each))}`, "number"],
    ["Found", (each) => bytes(each.found_bytes), "number"],
    ["Left", (each) => bytes(each.left_bytes), "number"]));
  show("blocked", table(status.blocked,
    ["Repository", (each) => dot("red", each.repository)],
    ["Why", (each) => each.problems.join("\n"), "prose"]));
}
