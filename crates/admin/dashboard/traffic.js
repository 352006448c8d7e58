// The last hour of all nodes' traffic.

import { call } from "./api.js";
import { chart } from "./chart.js";
import { duration, percent, rate } from "./units.js";

function hitShare({ sent_bytes_per_second: sent, missed_bytes_per_second: missed }) {
  // Below this, the answers are listings and redirects, which say nothing about the cache.
  return sent < 10_000 ? null : Math.max(0, 1 - missed / sent);
}

export async function refreshTraffic() {
  const points = await call("traffic");
  chart("throughput", points, rate, 1e6,
    ["to clients", "blue", (point) => point.sent_bytes_per_second],
    ["from clients", "green", (point) => point.received_bytes_per_second]);
  chart("latency", points, duration, 0.002,
    ["median", "blue", (point) => point.median_first_byte_seconds],
    ["99th percentile", "amber", (point) => point.p99_first_byte_seconds]);
  chart("cache", points, percent, 1, ["of the bytes sent", "green", hitShare]);
}
