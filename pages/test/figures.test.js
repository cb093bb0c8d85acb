// Figures that the pages work out themselves. This needs no cluster and no browser.
import assert from "node:assert/strict";
import { join } from "node:path";
import { test } from "node:test";
import { buildSync } from "esbuild";

function load(path) {
  const [bundle] = buildSync({ entryPoints: [join(import.meta.dirname, "../src", path)], bundle: true, format: "esm", write: false }).outputFiles;
  return import(`data:text/javascript,${encodeURIComponent(bundle.text)}`);
}

test("a tone between two steps of a spectrum has its own strength", async () => {
  const { peakOf } = await load("snapshot/peak.ts");
  const hann = (off) => Math.abs(Math.sin(Math.PI * off) / (Math.PI * off * (1 - off * off)));
  for (const at of [20.01, 20.25, 20.5, 20.8]) {
    const amplitudes = Array.from({ length: 65 }, (_, i) => hann(i - at) + 0.9 * hann(i - 40.001));
    const [hz, amplitude] = peakOf({ amplitudes, step_hz: 0.5 }, [0, 32]);
    assert.ok(Math.abs(hz - at / 2) < 0.005 && Math.abs(amplitude - 1) < 0.005, `${amplitude} at ${hz} Hz`);
  }
});

test("the median direction doesn't depend on whole turns", async () => {
  const { less, medianLine } = await load("trends/table.ts");
  for (const [values, want] of [[[10, 10, 10, 370, 370, 370, -30], 10], [[350, 355, 725, -700], 0], [[170, 175, -175, -160], 180]]) {
    assert.equal(Math.abs(less(medianLine(values.map((v) => Float64Array.of(v)), true)[0], want, true)), 0, `of ${values}`);
  }
});
