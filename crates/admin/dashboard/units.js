// Numbers as people read them, in the same units as the command line.

const PREFIXES = ["", "k", "M", "G", "T", "P"];

function scaled(value, unit) {
  let power = 0;
  for (; value >= 999.5 && power < PREFIXES.length - 1; power++) value /= 1000;
  return `${power ? Number(value.toPrecision(3)) : Math.round(value)} ${PREFIXES[power]}${unit}`;
}

export const bytes = (count) => scaled(count, "B");
export const rate = (bytesPerSecond) => scaled(bytesPerSecond, "B/s");
export const count = (number) => Math.round(number).toLocaleString("en");
export const counted = (number, one, many = `${one}s`) => `${count(number)} ${number === 1 ? one : many}`;

/** Rounds down, so that 100% means all of it. */
export const percent = (share) => `${Math.floor(100 * share + 1e-9)}%`;

export function duration(seconds) {
  if (seconds < 1) return `${Number((seconds * 1000).toPrecision(2))} ms`;
  const units = [["d", 86400], ["h", 3600], ["min", 60]];
  const [unit, length] = units.find(([, length]) => seconds >= 1.5 * length) ?? ["s", 1];
  return `${Number((seconds / length).toPrecision(2))} ${unit}`;
}

export const since = (time) => duration(Math.max(1, Math.round((Date.now() - time) / 1000)));

/** Reads "50 MB/s" as bytes a second. Nothing means no limit, and nonsense gives NaN. */
export function parseRate(text) {
  if (!text.trim()) return null;
  const [, number, prefix] = text.match(/^\s*([\d.]+)\s*([kmgt]?)b(?:\/s)?\s*$/i) ?? [];
  return Math.round(number * 1000 ** (prefix ? " kmgt".indexOf(prefix.toLowerCase()) : 0)) || NaN;
}
