// How numbers are written. This needs no cluster and no browser.
import assert from "node:assert/strict";
import { join } from "node:path";
import { test } from "node:test";
import { buildSync } from "esbuild";

const [bundle] = buildSync({ entryPoints: [join(import.meta.dirname, "../src/lib/words.ts")], bundle: true, format: "esm", write: false }).outputFiles;
const { axisLabels, duration } = await import(`data:text/javascript,${encodeURIComponent(bundle.text)}`);

test("an axis label is never cut into another number", () => {
  assert.deepEqual(axisLabels([0.1 + 0.2, 1234567]), ["0.3", "1234567"]);
  assert.deepEqual(axisLabels([0, 50_000_000, 125_000_000]), ["0", "5e7", "1.25e8"]);
  assert.deepEqual(axisLabels([123456788, 123456790]), ["…56788", "…56790"]);
});

test("a few minutes are not rounded to a whole one", () => {
  assert.deepEqual([150, 300, 1000].map(duration), ["2.5 min", "5 min", "17 min"]);
});
