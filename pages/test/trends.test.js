// An engineer finds which bearing has been warming, and since when.
import assert from "node:assert/strict";
import { alerts, fullHistory, page, press, see, setUp, shows, signIn, site, soon, test, watching, write } from "./shift.js";
import { until } from "./site.js";

const day = 86_400_000, today = Math.floor(Date.now() / day) * day;
const chart = () => page.getByRole("img", { name: "Trend of gearbox oil temp" });

setUp("turbines = 5\n");

test("the turbine that has drifted from its farm is listed first", async () => {
  const rows = [];
  for (let time = today - 28 * day; time < today; time += day / 24) {
    for (let turbine = 1; turbine <= 5; turbine++) {
      const drift = turbine === 4 ? Math.min(5, Math.max(0, (time - today) / day + 10)) : 0;
      rows.push({ time: new Date(time).toISOString(), farm: 1, turbine, sensor: "gearbox oil temp", mean: 60 + Math.round(8 * Math.sin(time / day)) + drift });
    }
  }
  await site.api("POST", "/trends", { rows });
  await signIn(page, `${site.hq}/trends`, "ann");
  await page.getByLabel("Sensor").fill("gearbox oil temp");
  await shows(page.locator("#ranking tbody tr").first(), /^T4\s+\+5\s+0\s+\+5\s/);
});

test("the cursor reads its difference from the median, and a drag zooms", async () => {
  await press("T4");
  await page.getByRole("combobox", { name: "As", exact: true }).selectOption("Less the farm's median");
  const { x, y, width } = await chart().locator(".u-over").boundingBox();
  await page.mouse.move(x + width * 0.5, y + 150);
  await shows(page.locator(".readout"), /T4 0, median 0/);
  await page.mouse.down();
  await page.mouse.move(x + width * 0.9, y + 150);
  await shows(page.locator(".readout"), /T4 5, median 0/);
  await page.mouse.up();
  await page.waitForURL(/since=.*until=/);
  const csv = await page.evaluate(async (href) => (await fetch(href)).text(), await page.getByRole("link", { name: "CSV" }).getAttribute("href"));
  const days = (csv.trim().split("\n").length - 1) / 5 / 24;
  assert.ok(Math.abs(days - 12) < 0.2, `the download has ${days} days`);
});

test("a snapshot shows the 30 days before it, and leads to them", async () => {
  await watching((await site.api("POST", "/rules", { name: "hot", text: "read gearbox oil temp | alert if above 95" })).id);
  await fullHistory;
  await site.command("overheat 1 4");
  await page.goto(`${site.hq}/alerts/${(await until("the alert", async () => (await alerts("rule=1"))[0])).id}`);
  await chart().waitFor();
  await page.getByRole("link", { name: "Open in Trends" }).click();
  await soon(async () => assert.equal(await page.getByRole("button", { name: "T4" }).getAttribute("aria-pressed"), "true"));
});

test("a rule is tried on last month, and told what that hides", async () => {
  await page.goto(`${site.hq}/rules/new`);
  await write("read gearbox oil temp | rolling mean 10s | compare with farm | warn if above 3");
  await press("Try on last month");
  await see("On every farm's last 30 days it would have raised 1 alert.");
  await see(/'rolling mean 10s' is taken over 10 min/);
  await see("Farm 1, turbine 4");
});

test("a turbine with no early values is ranked by those that it has", async () => {
  const rows = [];
  for (let time = today - 28 * day; time < today; time += day / 4) {
    for (const turbine of time < today - 22 * day ? [1, 2, 3, 4] : [1, 2, 3, 4, 5]) {
      rows.push({ time: new Date(time).toISOString(), farm: 1, turbine, sensor: "nacelle temp", mean: turbine === 5 && time > today - 10 * day ? 39 : 30 });
    }
  }
  await site.api("POST", "/trends", { rows });
  await page.goto(`${site.hq}/trends?sensor=Nacelle temp&until=${new Date(today - day).toISOString().slice(0, 16)}`);
  await shows(page.locator("#ranking tbody tr").first(), /^T5\s+\+9\s/);
});

test("the median of directions near north stays on the compass", async () => {
  const time = new Date(today - 3 * day).toISOString(), until = new Date(today - 3 * day + 600_000).toISOString();
  await site.api("POST", "/trends", { rows: [358, 359, 3, 4].map((mean, i) => ({ time, farm: 1, turbine: i + 1, sensor: "nacelle direction", mean })) });
  await page.goto(`${site.hq}/trends?sensor=nacelle direction&since=${time}&until=${until}`);
  await page.getByRole("img", { name: "Trend of nacelle direction" }).locator(".u-over").hover();
  await shows(page.locator(".readout"), /median 1$/);
});

test("a direction that moves across the far side of the median is ranked by the short way", async () => {
  const times = [today - 6 * day, today - 5 * day].map((time) => new Date(time).toISOString());
  const rows = times.flatMap((time, i) => [10, 10, 10, 10, 189 + 2 * i].map((mean, n) => ({ time, farm: 1, turbine: n + 1, sensor: "nacelle direction", mean })));
  await site.api("POST", "/trends", { rows });
  await page.goto(`${site.hq}/trends?sensor=nacelle direction&since=${times[0]}&until=${new Date(today - 4 * day).toISOString()}`);
  await shows(page.locator("#ranking tbody tr").first(), /^T5\s+\+2\s+\+179\s+.179\s+.180/);
});
