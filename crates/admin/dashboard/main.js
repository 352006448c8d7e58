// Signs in, and keeps every card up to date. Each card has its own loop, so a slow one delays no other.

import { session } from "./api.js";
import { refreshDisks } from "./disks.js";
import { dot, element, find } from "./dom.js";
import { refreshEstate } from "./estate.js";
import { refreshFleet } from "./fleet.js";
import { refreshMigration } from "./migration.js";
import { refreshAudit, refreshCollection, refreshScrub } from "./operations.js";
import { refreshTraffic } from "./traffic.js";

const REST_MILLISECONDS = 2_000;
const REFRESHES = [refreshFleet, refreshDisks, refreshMigration, refreshEstate, refreshTraffic, refreshCollection, refreshScrub, refreshAudit];

const problems = new Map();

function setToken(token, complaint = "") {
  session.token = token;
  find("#sign-in").hidden = Boolean(token);
  find("main").hidden = find("#sign-out").hidden = find("#health").hidden = !token;
  find("#sign-in .bad").textContent = complaint;
  dispatchEvent(new Event("changed"));
}

async function run(refresh) {
  try {
    problems.set(refresh, (await refresh()) ?? []);
  } catch (error) {
    if (error.kind === "denied") return session.token && setToken(null, "That is not the operator's token.");
    problems.set(refresh, [error.kind ? error.message : `Some figures are out of date: ${error.message}`]);
  }
  const all = [...new Set([...problems.values()].flat().filter(Boolean))];
  find("#problems").replaceChildren(...all.map((problem) => element("p", {}, problem)));
  if (problems.has(refreshFleet)) {
    find("#health").replaceChildren(all.length ? dot("red", "Needs attention") : dot("green", "Healthy"));
  }
}

async function keepFresh(refresh) {
  let wake;
  for (const event of ["changed", "hashchange", "visibilitychange"]) addEventListener(event, () => wake());
  for (;;) {
    const woken = new Promise((resolve) => (wake = resolve));
    if (session.token && !document.hidden) await run(refresh);
    await Promise.race([woken, new Promise((resolve) => setTimeout(resolve, REST_MILLISECONDS))]);
  }
}

find("#sign-in").onsubmit = (event) => {
  event.preventDefault();
  setToken(find("#token").value.trim());
  event.target.reset();
};
find("#sign-out").onclick = () => setToken(null);
find("#repositories input").oninput = () => run(refreshEstate);
find("#nodes input").oninput = () => run(refreshFleet);

// A link may carry the token after its "#", which browsers do not send. It is removed at once.
const linked = new URLSearchParams(location.hash.slice(1)).get("token");
if (linked) history.replaceState(null, "", location.pathname);
setToken(linked ?? session.token);
REFRESHES.forEach(keepFresh);
