// The pieces from which cards are built. Text only ever becomes text nodes, never markup.

import { parseRate, rate } from "./units.js";

const SVG_TAGS = ["svg", "path", "line", "rect", "text", "title"];

export const find = (selector) => document.querySelector(selector);

/** An element. `colour` is a name from the style sheet or a CSS colour; `share` sets its width. */
export function element(tag, { colour, share, ...attributes }, ...children) {
  const space = SVG_TAGS.includes(tag) ? "2000/svg" : "1999/xhtml";
  const node = document.createElementNS(`http://www.w3.org/${space}`, tag);
  for (const [name, value] of Object.entries(attributes)) {
    if (value !== undefined) node.setAttribute(name, value);
  }
  if (colour) node.style.setProperty("--colour", colour.includes("(") ? colour : `var(--${colour})`);
  if (share !== undefined) node.style.width = `${100 * (share || 0)}%`;
  node.append(...children.flat(Infinity).filter((child) => child || child === 0));
  return node;
}

/** Replaces a card's body, unless it is the same: that would take away the reader's selection. */
export function show(card, ...children) {
  const body = find(`#${card} .body`);
  const fresh = element("div", { class: body.className }, children);
  if (!fresh.isEqualNode(body)) body.replaceChildren(...fresh.childNodes);
}

export const note = (...text) => element("p", { class: "faint" }, text);
export const dot = (colour, text) => element("span", { class: "dot", colour }, text);
export const legend = (...entries) => element("div", { class: "legend" }, entries);

/** Large numbers with captions, from [value, caption] pairs. */
export function figures(...pairs) {
  const figure = ([value, caption]) => element("div", {}, element("b", {}, value), element("span", {}, caption));
  return element("div", { class: "figures" }, pairs.map(figure));
}

/** A bar of [share, colour] parts. */
export function bar(...parts) {
  return element("div", { class: "bar" }, parts.map(([share, colour]) => element("i", { share, colour })));
}

/** A table with a row for each item, from [heading, cell's content, cell's class] columns. */
export function table(items, ...columns) {
  const heading = ([text, , kind]) => element("th", { class: kind }, text);
  const row = (item) => columns.map(([, content, kind]) => element("td", { class: kind }, content(item)));
  return element("table", {}, [columns.map(heading), ...items.map(row)].map((cells) => element("tr", {}, cells)));
}

/** Gives a card a pause button and a rate limit. Returns a function that shows their state. */
export function paceControls(card, setPaused, setLimit) {
  const pause = element("button", { class: "pause" });
  const limit = element("input", { "aria-label": "Rate limit, such as 50 MB/s" });
  const form = element("form", {}, limit, element("button", {}, "Limit"));
  const send = async (change) => {
    await change.catch((error) => alert(error.message));
    dispatchEvent(new Event("changed"));
  };
  pause.onclick = () => send(setPaused(pause.textContent === "Pause"));
  limit.oninput = () => limit.setCustomValidity(Number.isNaN(parseRate(limit.value)) ? "Write a rate such as 50 MB/s, or nothing." : "");
  form.onsubmit = (event) => {
    event.preventDefault();
    send(setLimit(parseRate(limit.value)));
    form.reset();
  };
  return (paused, bytesPerSecond, whenUnset) => {
    pause.textContent = paused ? "Resume" : "Pause";
    limit.placeholder = bytesPerSecond === null ? whenUnset : rate(bytesPerSecond);
    if (!form.isConnected) find(`#${card} .controls`).append(form, pause);
  };
}
