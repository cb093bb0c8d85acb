// An engineer finds which bearing has been warming, and since when.
import assert from "node:assert/strict";
import { alerts, amend, fullHistory, page, password, press, see, setUp, shows, signIn, site, soon, test, watching, write } from "./shift.js";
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

test("an alert leads to its sensor against power, in which it is ringed among its peers", async () => {
  const [alert] = await alerts("rule=1"), period = today - 2 * day + 3 * 600_000, rows = [];
  for (let time = today - 3 * day; time < today - day; time += 600_000) {
    for (let turbine = 1; turbine <= 4; turbine++) {
      rows.push({ time: new Date(time).toISOString(), farm: 1, turbine, sensor: "power", mean: time === period ? 1230 + turbine : 500 });
    }
  }
  rows.push({ time: new Date(period).toISOString(), farm: 1, turbine: 4, sensor: "gearbox oil temp", mean: 88 });
  await site.api("POST", "/trends", { rows });
  await page.goto(`${site.hq}/alerts/${alert.id}`);
  await page.getByRole("link", { name: "Against power" }).click();
  await shows(page.locator("#scatter .keys").first(), /^T4\s+Turbines 1–/);
  // The alert's own ten minutes may not be over, so it is given some that are.
  await amend(`**/api/v1/alerts/${alert.id}`, (a) => (a.time = new Date(period + 599_000).toISOString()));
  await page.reload();
  await shows(page.locator("#scatter .keys").first(), /The day before the alert\s+The alert, ringed. T4, .* 00:30 UTC: 88 °C at 1234 kW/);
  await page.unrouteAll();
  await page.getByLabel("Against").and(page.locator("input")).fill("yaw error");
  await page.getByLabel("To", { exact: true }).fill(new Date(today - day - 1).toISOString().slice(0, 10));
  await see("No turbine has trends of both for that time.");
  await site.api("POST", "/trends", { rows: [{ ...rows.at(-1), mean: undefined }] });
});

test("a rule is tried on last month, and told what that hides", async () => {
  await page.goto(`${site.hq}/rules/new`);
  await write("read gearbox oil temp | rolling mean 10s | compare with farm | warn if above 3");
  await press("Try on last month");
  await see("On every farm's last 30 days it would have raised 1 alert.");
  await see(/'rolling mean 10s' is taken over 10 min/);
  await page.getByRole("link", { name: "Farm 1, turbine 4" }).click();
  await chart().waitFor();
  await soon(async () => assert.equal(await page.getByRole("button", { name: "T4" }).getAttribute("aria-pressed"), "true"));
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

const stamp = (time) => new Date(time).toISOString().slice(0, 16).replace("T", " ");
const stored = async (sensor) => (await site.api("GET", `/trends?sensor=${sensor}&until=${new Date(today - day).toISOString()}`)).rows;

test("an admin imports a file with odd lines, after seeing what is stored and left out", async () => {
  await page.goto(`${site.hq}/trends`);
  await see("An admin can import older values");
  await site.api("POST", "/users", { name: "ada", role: "admin", password });
  await press("Sign out");
  await page.getByLabel("Password").waitFor();
  await signIn(page, `${site.hq}/trends`, "ada");
  await page.getByRole("link", { name: "Import a file…" }).click();
  const lines = Array.from({ length: 300 }, (_, i) => `${stamp(today - 9 * day + i * 600_000)};${i % 50},5;${(i % 50) + 1};7`);
  lines.splice(100, 0, `${stamp(today - 9 * day + 180_000)};1;1;7`, "<b>hot</b>;1;1;7");
  await page.getByLabel("File", { exact: true }).setInputFiles({ name: "old.csv", mimeType: "text/csv", buffer: Buffer.from(["time;Amb_avg;Amb_max;other", ...lines].join("\r\n")) });
  await see("say which one the file is of, with “Turbine”");
  await page.getByRole("combobox", { name: "Turbine" }).selectOption("1.2");
  await see("no heading is the name or tag of a sensor");
  await page.getByLabel("Amb", { exact: true }).pressSequentially("ambient temperature\n");
  await page.getByLabel("Time zone").selectOption("Asia/Tokyo");
  await shows(page.locator("#import-stored"), /300 values of 1 sensor on 1 turbine, from .* 00:00 to .* 02:00 Asia.Tokyo.*ambient temp\s+mean, max\s+300\s+0.5\s+49.5/s);
  await shows(page.locator("#import-left"), /1 column, .*2 odd lines.*line 102, .*00:03.*multiple of ten.*line 103, .*<b>hot/s);
  assert.deepEqual(await stored("ambient temp"), []);
  await press("Import 300 values");
  await see("Imported 300 values.");
  const rows = await stored("ambient temp");
  assert.deepEqual([rows.length, Date.parse(rows[0].time), rows[0].turbine, rows[1].mean, rows[1].max], [300, today - 9 * day - 9 * 3600_000, 2, 1.5, 2]);
  assert.ok((await site.api("GET", "/audit")).entries.some((e) => e.who === "ada" && e.what === "imported 300 ten-minute values of farm 1"));
  await page.getByRole("link", { name: "Show in Trends" }).click();
  await page.getByRole("img", { name: "Trend of ambient temp" }).waitFor();
});

test("days are chosen by the farm's clocks, which the browser remembers", async () => {
  await page.goto(`${site.hq}/trends?sensor=Ambient Temperature`);
  await page.getByLabel("Farm's time").selectOption("Europe/Berlin");
  await page.goto(`${site.hq}/trends?sensor=Ambient Temperature`);
  await page.getByRole("img", { name: "Trend of ambient temp" }).waitFor();
  await page.getByLabel("Show").selectOption("Lowest");
  await see("These values were imported without their lowest");
  await page.getByLabel("From").fill("2024-10-27");
  await page.getByLabel("To", { exact: true }).fill("2024-10-27");
  await see("27 Oct 2024 00:00 to 28 Oct 2024 00:00 Europe/Berlin");
  const asked = new URL(page.url()).searchParams;
  assert.deepEqual([asked.get("since"), asked.get("until")], ["2024-10-26T22:00:00Z", "2024-10-27T23:00:00Z"]);
});

test("a direction that wavers about north is drawn whole", async () => {
  const rows = Array.from({ length: 12 }, (_, i) => ({ time: new Date(today - 12 * day + i * 600_000).toISOString(), farm: 1, turbine: 1, sensor: "nacelle direction", mean: i % 2 ? 355 : 5 }));
  await site.api("POST", "/trends", { rows });
  await page.goto(`${site.hq}/trends?sensor=nacelle direction&since=${rows[0].time}&until=${new Date(today - 12 * day + 7200_000).toISOString()}`);
  // Only a line that passes through north is at half height, between two points.
  await soon(async () => assert.ok(await page.getByRole("img", { name: "Trend of nacelle direction" }).locator("canvas").evaluate((canvas) => {
    const { data } = canvas.getContext("2d").getImageData(100, Math.round(canvas.height * 0.44), canvas.width - 200, 1), inked = data.filter((v, i) => i % 4 === 0 && data[i + 3] > 100 && v < 160);
    return inked.length >= 8;
  })));
});
