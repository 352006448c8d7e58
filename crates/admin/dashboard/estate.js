// What is stored: the saving, the largest repositories, and what one repository's versions share.

import { call } from "./api.js";
import { bar, dot, element, figures, find, note, show, table } from "./dom.js";
import { bytes, count, counted, percent, since } from "./units.js";

const search = find("#repositories input");
const SHARING_LIFETIME_MILLISECONDS = 30_000;

let drawn = { name: null, at: 0 };

export async function refreshEstate() {
  const asked = search.value;
  const estate = await call(`estate?${new URLSearchParams({ search: asked.trim() })}`);
  if (asked !== search.value) return;
  if (!estate) return show("savings", note("Counting…"));

  const chosen = new URLSearchParams(location.hash.slice(1)).get("repository") ?? estate.repositories[0]?.name;
  showSavings(estate.census);
  showRepositories(estate.repositories, chosen);
  if (find("#migration").hidden) showAccounts(estate.accounts, estate.census);
  await refreshSharing(chosen);
}

function showSavings(census) {
  const { logical_bytes: logical, distinct_bytes: distinct, stored_bytes: stored } = census;
  const widest = Math.max(logical, distinct, stored);
  const row = (name, size, colour) => [element("span", {}, name), bar([size / widest, colour]), element("span", {}, bytes(size))];
  const repositories = Object.values(census.repositories).reduce((sum, each) => sum + each);
  show("savings",
    figures(
      [bytes(Math.max(0, logical - stored)), "saved"],
      [stored ? `${(logical / stored).toFixed(1)}×` : "–", "smaller"],
      [count(census.files), `files in ${counted(repositories, "repository", "repositories")}`]),
    element("div", { class: "rows" },
      row("As whole files", logical, "grey"), row("Deduplicated", distinct, "blue"), row("Compressed", stored, "green")),
    note(`${counted(census.packs, "pack")}, with about ${bytes(census.condemned_bytes)} condemned. Counted ${since(census.counted_at)} ago.`));
}

function showRepositories(repositories, chosen) {
  const link = ({ name }) => {
    const href = `#${new URLSearchParams({ repository: name })}`;
    return element("a", { href, "aria-current": name === chosen || undefined }, name.replace(/^models\//, ""));
  };
  show("repositories", repositories.length === 0 ? note("None.") : table(repositories,
    ["Largest first", link, "wide"],
    ["Files", (each) => count(each.files), "number"],
    ["Size", (each) => bytes(each.logical_bytes), "number"]));
}

function showAccounts(accounts, census) {
  show("accounts", accounts.length === 0 ? note("None.") : table(accounts,
    ["Largest first", (each) => each.name, "wide"],
    ["Share", (each) => bar([each.logical_bytes / census.logical_bytes, "blue"])],
    ["Repositories", (each) => count(each.repositories), "number"],
    ["Size", (each) => bytes(each.logical_bytes), "number"]));
}

async function refreshSharing(name) {
  if (!name) return show("sharing", note("Push two versions of a checkpoint to see what they share."));
  if (name === drawn.name && Date.now() - drawn.at < SHARING_LIFETIME_MILLISECONDS) return;
  drawn = { name, at: Date.now() };
  const versions = await call(`sharing/${encodeURIComponent(name)}`).catch((error) => error);
  if (name !== drawn.name) return;
  if (versions instanceof Error) return show("sharing", note(versions.message));
  if (versions.length === 0) return show("sharing", note(`${name} has no large files here yet.`));

  const largest = Math.max(...versions.map((version) => version.size));
  const colour = (index) => {
    const along = index / Math.max(1, versions.length - 1);
    return `oklch(${0.5 + 0.32 * along} 0.15 ${270 - 195 * along})`;
  };
  const row = ({ path, sha256, size, origins }, index) => {
    const parts = runs(origins).map(([origin, length]) => [(length / origins.length) * (size / largest), colour(origin)]);
    const fresh = origins.filter((origin) => origin === index).length / origins.length;
    return [
      element("span", { title: sha256 }, dot(colour(index), path ?? sha256.slice(0, 12))),
      bar(...parts),
      element("span", { class: "faint" }, `${percent(fresh)} new of ${bytes(size)}`),
    ];
  };
  show("sharing",
    note(`The latest files of ${name}, oldest first. Each stretch has the colour of the first of them to hold those bytes.`),
    element("div", { class: "rows" }, versions.map(row)));
}

/** [value, length] for each run of equal values. */
function runs(values) {
  const all = [];
  for (const value of values) {
    if (all.at(-1)?.[0] === value) all.at(-1)[1]++;
    else all.push([value, 1]);
  }
  return all;
}
