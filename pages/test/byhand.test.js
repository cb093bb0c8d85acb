// Snapshots by hand, on the cluster that "windsnap up" starts by default.
import assert from "node:assert/strict";
import { alerts, drawn, fullHistory, newPage, page, press, see, setUp, shows, signIn, site, test } from "./shift.js";
import { until } from "./site.js";

setUp("");

const estimate = (on = page) => on.getByRole("status", { name: "Estimate" });
const status = (on = page) => on.getByRole("region", { name: "Status" });

test("a turbine's recent past is saved and drawn, and its cost is shown first", async () => {
  await fullHistory;
  await signIn(page, `${site.hq}/snapshots`, "ann");
  await see("None yet.");
  await press("Take a snapshot");
  await page.getByLabel("Turbines").fill("2");
  await page.getByLabel("Sensors").fill("powr");
  await shows(estimate(), /Did you mean 'power'/);
  await page.getByRole("button", { name: "Take it", disabled: true }).waitFor();
  await page.getByLabel("Sensors").fill("power");
  await page.getByLabel("Seconds before").fill("3000");
  await shows(estimate(), /older than the log/);
  await page.getByLabel("Seconds before").fill("10");
  await page.getByLabel("Seconds after").fill("0");
  await page.getByLabel("Note").fill("<b>hot</b> smell");
  await shows(estimate(), /^Farm 1, turbine 2: 1 sensor \(power\), .* for 10 s\. That is about .* log reaches back to .* ago\.$/);
  await press("Take it");
  await shows(status(), /^Complete.*1 of 1 stream whole/s);
  await see("<b>hot</b> smell");
  await drawn();
  assert.equal(await page.getByRole("button", { name: "Acknowledge" }).count(), 0);
});

test("more of it is a new snapshot, with its streams and others", async () => {
  const first = page.url();
  await press("Get more");
  await page.getByLabel("Other sensors").fill("nacelle temp");
  await page.getByLabel("Seconds before").fill("20");
  await shows(estimate(), /2 sensors .* for 20 s/);
  await press("Take it");
  await shows(status(), /^Complete.*2 of 2 streams whole/s);
  await see("−20 s to 0 s");
  await page.getByRole("link", { name: "an earlier snapshot" }).click();
  await shows(status(), /1 of 1 stream whole/);
  assert.equal(page.url(), first);
  assert.deepEqual(await alerts(""), []);
});

test("with the link down it waits at headquarters, and the farm's own is shown there", async () => {
  await site.command("link-down 1");
  await until("headquarters to notice", async () => !(await site.api("GET", "/fleet")).farms[0].link_up);
  const atFarm = await newPage();
  await signIn(atFarm, `${site.farm}/snapshots`, "bob");
  await page.getByRole("link", { name: "Snapshots", exact: true }).click();
  for (const on of [page, atFarm]) {
    await press("Take a snapshot", on);
    await on.getByLabel("Turbines").fill("T3");
    await on.getByLabel("Sensors").fill("power");
    await on.getByLabel("Seconds after").fill("0");
    await shows(estimate(on), /turbine 3: 1 sensor .* for 30 s.*link is down/s);
    await press("Take it", on);
  }
  await shows(status(), /^Not yet delivered/);
  await shows(status(atFarm), /^Waiting for the link/);
  await drawn(atFarm);
  await site.command("link-up 1");
  await shows(status(), /^Complete/);
  await until("the farm's own to be saved", async () => (await alerts("by_hand=true&state=complete")).length === 4);
});

test("at a farm, a large one fills in as its samples come", async () => {
  await site.command("link-down 1");
  const atFarm = await newPage();
  await signIn(atFarm, `${site.farm}/snapshots`, "bob");
  await press("Take a snapshot", atFarm);
  await atFarm.getByLabel("Turbines").fill("1-3");
  await atFarm.getByLabel("Sensors").fill("cabinet temps");
  await atFarm.getByLabel("Seconds before").fill("1");
  await atFarm.getByLabel("Seconds after").fill("10");
  await shows(estimate(atFarm), /turbines 1-3: 300 sensors .* for 11 s/);
  const filled = atFarm.waitForResponse(async (r) => r.url().includes("/plot?") && (await r.json().catch(() => [])).some?.((series) => series.count > 0 && !series.gaps));
  await press("Take it", atFarm);
  await filled;
  await atFarm.close();
});

test("on a phone the list fits, and the tabs share a line", async () => {
  await page.setViewportSize({ width: 360, height: 800 });
  await page.goto(`${site.hq}/snapshots`);
  await see("<b>hot</b> smell");
  assert.ok(await page.locator("main .card").evaluate((card) => card.scrollWidth <= card.clientWidth), "the list scrolls sideways");
  const tops = await page.locator("nav a").evaluateAll((tabs) => tabs.map((tab) => tab.offsetTop));
  assert.equal(new Set(tops).size, 1);
});

test("a viewer sees them, and can't ask", async () => {
  const viewer = await newPage();
  await signIn(viewer, `${site.hq}/snapshots`, "vic");
  await see("Asked for by bob", viewer);
  assert.equal(await viewer.getByRole("button", { name: "Take a snapshot" }).count(), 0);
});
