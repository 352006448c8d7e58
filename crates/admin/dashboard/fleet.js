// The nodes, the groups of the metadata store and the cells. No card grows with the number of nodes.

import { call } from "./api.js";
import { dot, element, figures, find, note, show, table } from "./dom.js";
import { count, counted, duration, rate, since } from "./units.js";

const STATE_COLOURS = { live: "green", overloaded: "amber", draining: "amber", silent: "red", unready: "red" };

/** With more nodes than this, the table has only the most urgent, and each node gets a square. */
const MOST_ROWS = 24;

const stateOf = (node) => (node.state === "live" && node.overloaded ? "overloaded" : node.state);
const perSecond = (node, field) => (node.state === "silent" ? 0 : node.traffic[field] / node.traffic.seconds || 0);

/** Returns what is wrong, for the top of the page. */
export async function refreshFleet() {
  const { nodes, groups, cells, problems } = await call("nodes");
  showNodes(nodes);
  showParts("groups", groups, nodes, "group", ["Partitions", (group) => count(group.partitions), "number"]);
  showParts("cells", cells, nodes, "cell", ["Takes writes", (cell) => (cell.is_writable ? "yes" : "no")]);
  const silent = nodes.filter((node) => node.state === "silent").length;
  const unready = nodes.filter((node) => node.state === "unready").length;
  return [...problems, unready && `${counted(unready, "node is", "nodes are")} not ready.`, silent && `${counted(silent, "node has", "nodes have")} gone silent.`];
}

function showNodes(nodes) {
  const search = find("#nodes input");
  const isLarge = nodes.length > MOST_ROWS;
  search.hidden = !isLarge;
  const words = (node) => [node.name, node.version, stateOf(node), ...node.roles].join(" ").toLowerCase();
  const found = nodes.filter((node) => !isLarge || words(node).includes(search.value.trim().toLowerCase()));
  const busier = (left, right) => (isLarge ? perSecond(right, "sent_bytes") - perSecond(left, "sent_bytes") : 0);
  found.sort((left, right) => (stateOf(left) === "live") - (stateOf(right) === "live") || busier(left, right));
  const traffic = (field) => (node) => (node.state === "silent" ? "–" : rate(perSecond(node, field)));
  show("nodes", isLarge && overview(nodes),
    element("div", { class: "rows-of-nodes" }, table(found.slice(0, MOST_ROWS),
      [counted(found.length, "node"), (node) => element("span", { title: node.objection ?? undefined }, dot(STATE_COLOURS[stateOf(node)], node.name)), "wide"],
      ["Roles", (node) => node.roles.join(", ")],
      ["Version", (node) => node.version],
      ["Up", (node) => (stateOf(node) === "live" ? since(node.started_at) : stateOf(node)), "number"],
      ["Out", traffic("sent_bytes"), "number"],
      ["In", traffic("received_bytes"), "number"],
      ["Open", (node) => count(node.traffic.open_requests), "number"])),
    found.length > MOST_ROWS && note(`Those that need attention come first, and then the busiest. Search for the other ${count(found.length - MOST_ROWS)}.`));
}

function overview(nodes) {
  const withRole = (role) => [count(nodes.filter((node) => node.state === "live" && node.roles.includes(role)).length), `live ${role}s`];
  const states = Object.keys(STATE_COLOURS).slice(1).map((state) => [nodes.filter((node) => stateOf(node) === state).length, state]);
  const versions = new Set(nodes.map((node) => node.version)).size;
  const square = (node) => element("i", { colour: STATE_COLOURS[stateOf(node)], title: `${node.name}: ${stateOf(node)}` });
  const byName = nodes.toSorted((left, right) => left.name.localeCompare(right.name, "en", { numeric: true }));
  return [
    figures(withRole("gateway"), withRole("worker"),
      ...states.filter(([number]) => number > 0).map(([number, state]) => [count(number), state]),
      ...(versions > 1 ? [[count(versions), "versions"]] : [])),
    element("div", { class: "squares" }, byName.map(square)),
  ];
}

/** Groups or cells: those that fail first, and then those that some gateways cannot reach. */
function showParts(card, parts, nodes, word, ownColumn) {
  const cutOff = (part) => nodes.filter((node) => node.state !== "silent" && node.unreached?.includes(part.name)).length;
  const rows = parts.map((part) => ({ ...part, cutOff: cutOff(part) }));
  rows.sort((left, right) => !left.problem - !right.problem || right.cutOff - left.cutOff);
  const colour = (part) => (part.problem ? "red" : part.cutOff ? "amber" : "green");
  show(card, table(rows,
    [counted(parts.length, word), (part) => element("span", { title: part.problem ?? undefined }, dot(colour(part), part.name.replace("etcd ", ""))), "wide"],
    ownColumn,
    ["Answers in", (part) => (part.problem ? "fails" : duration(part.seconds)), "number"],
    ["Gateways cut off", (part) => count(part.cutOff), "number"]));
}
