// The last hour of all nodes' traffic.

import { call } from "./api.js";
import { chart } from "./chart.js";
import { duration, percent, rate } from "./units.js";

function hitShare({ read_bytes_per_second: read, missed_bytes_per_second: missed }) {
  return read ? Math.max(0, 1 - missed / read) : null;
}

export async function refreshTraffic() {
  const points = await call("traffic");
  chart("throughput", points, rate, 1e6,
    ["to clients", "blue", (point) => point.sent_bytes_per_second],
    ["from clients", "green", (point) => point.received_bytes_per_second]);
  chart("latency", points, duration, 0.002,
    ["median", "blue", (point) => point.median_first_byte_seconds],
    ["99th percentile", "amber", (point) => point.p99_first_byte_seconds]);
  chart("cache", points, percent, 1, ["of those read from chunks", "green", hitShare]);
}
