import assert from "node:assert/strict";
import { randomBytes } from "node:crypto";
import * as hub from "@huggingface/hub";

const [hubUrl, repo, token] = process.argv.slice(1);
const at = { hubUrl, repo, accessToken: token };

const header = Buffer.from(JSON.stringify({ w: { dtype: "U8", shape: [5000], data_offsets: [0, 5000] } }));
const weights = Buffer.concat([Buffer.from([header.length, 0, 0, 0, 0, 0, 0, 0]), header, Buffer.alloc(5000, 7)]);
const files = { "model.safetensors": weights, "notes/a b.txt": Buffer.from("text"), empty: Buffer.alloc(0) };
for (const [path, bytes] of Object.entries(files)) {
  assert.equal(await hub.fileExists({ ...at, path }), false);
  await hub.uploadFile({ ...at, useXet: false, file: { path, content: new Blob([bytes]) } });
  assert.equal(await hub.fileExists({ ...at, path }), true);
  assert.deepEqual(Buffer.from(await (await hub.downloadFile({ ...at, path })).arrayBuffer()), bytes);
}

const path = "model.safetensors";
const parsed = await hub.parseSafetensorsMetadata({ ...at, computeParametersCount: true });
assert.deepEqual(parsed.parameterCount, { U8: 5000 });
const pointer = await (await hub.downloadFile({ ...at, path, raw: true })).text();
assert.match(pointer, new RegExp(`^version .*\noid sha256:.{64}\nsize ${weights.length}\n$`));

const commits = [];
for await (const commit of hub.listCommits(at)) commits.push(commit.oid);
assert(commits.length >= 3);
assert.equal(await hub.countCommits(at), commits.length);
for (const [newer, revision] of commits.entries()) {
  assert.equal(await hub.countCommits({ ...at, revision }), commits.length - newer);
}

// Xet is its default. The second version shares most of its chunks with the first.
const large = randomBytes(3_000_000);
for (const bytes of [large, Buffer.concat([large, randomBytes(100_000)])]) {
  const urls = [];
  const noting = (url, options) => (urls.push(String(url)), fetch(url, options));
  await hub.uploadFile({ ...at, fetch: noting, file: { path: "large.bin", content: new Blob([bytes]) } });
  assert(urls.some((url) => url.includes("/xorbs/")), urls.join("\n"));
  for (const xet of [false, true]) {
    const file = await hub.downloadFile({ ...at, xet, path: "large.bin" });
    assert(Buffer.from(await file.arrayBuffer()).equals(bytes));
    assert(Buffer.from(await file.slice(1e6, 2e6).arrayBuffer()).equals(bytes.subarray(1e6, 2e6)));
  }
}
