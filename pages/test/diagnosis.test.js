// An engineer compares an event with its peers and with an earlier one, and reads a spectrum.
import assert from "node:assert/strict";
import { alerts, amend, drawn, fullHistory, page, press, rows, see, setUp, shows, signIn, site, soon, test, watching } from "./shift.js";
import { until } from "./site.js";

const plot = (title) => page.locator(".plot", { has: page.getByRole("img", { name: `Plot of ${title}`, exact: true }) });
const saved = (search) => until("a saved alert", async () => (await alerts(search)).find((a) => a.saved));
let first, second;

setUp("turbines = 5\n");

test("an alert that compares turbines opens with its peers and their median", async () => {
  const text = "read gearbox oil temp | compare with farm | alert if above 20 | snapshot tower acceleration, rotor speed";
  await watching((await site.api("POST", "/rules", { name: "odd", text, confirm: true })).id);
  await watching((await site.api("POST", "/rules", { name: "hot", text: "read gearbox oil temp | alert if above 95" })).id);
  await fullHistory;
  await site.command("overheat 1 2");
  first = await saved("rule=1&turbine=2");
  await signIn(page, `${site.hq}/alerts/${first.id}`, "ann");
  await shows(plot("Gearbox oil temp"), /Thick: the median of 4 others/);
  await shows(page.locator("#other-alerts"), /marks 1 other alert/);
});

test("what moved first names the gearbox, with its earlier range", async () => {
  const card = page.locator("#moved-first");
  await shows(card, /Gearbox oil temp/);
  const [moved] = (await site.api("GET", `/alerts/${first.id}/departures`)).left.filter((d) => d.stream.includes(`turbine2.kind${first.kind}.`));
  assert.ok(moved.at < 0 && moved.at > -3.5 && moved.high < 95 && moved.furthest > 110, JSON.stringify(moved));
  await page.route("**/departures?*", async (route) => route.fulfill({ json: { ...(await (await route.fetch()).json()), left: [] } }));
  await card.getByLabel(/clocks agree/).selectOption("2");
  await shows(card, /Nothing stands out/);
  await page.unrouteAll({ behavior: "ignoreErrors" });
});

test("a spectrum finds the tower's frequency, and marks the rotor's", async () => {
  await drawn();
  await press("Spectrum", plot("Tower acceleration"));
  await shows(page.locator(".spectrum"), /Strongest in view.*1P is 0\.\d/s);
  const hz = Number((await page.locator(".spectrum").innerText()).match(/view: (\S+) Hz/)[1]);
  assert.ok(Math.abs(hz - 0.35) < 0.19, `${hz} Hz, where the generator's tones are within 50% of 0.35 Hz`);
  await page.getByRole("img", { name: "Spectrum of Tower acceleration" }).waitFor();
});

test("a spectrum names whose peak it gives, and gives none that its span can't show", async () => {
  await page.route("**/spectra?*", async (route) => {
    const json = await (await route.fetch()).json();
    await route.fulfill({ json: json.map(({ stream }, i) => ({ stream, from: 0, to: 2.4, step_hz: 0.39, amplitudes: [0, i === 1 ? 9 : 1, 0.5] })) });
  });
  await press("Spectrum", plot("Gearbox oil temp"));
  await see(/Strongest in view: under 1\.\d Hz \(T1\)\. The span is too short/);
  await page.unrouteAll({ behavior: "ignoreErrors" });
});

test("a peer's gap is named as its own", async () => {
  await page.route("**/plot?*", async (route) => {
    const json = await (await route.fetch()).json();
    await route.fulfill({ json: json.map((series, i) => ({ ...series, gaps: i === 1 ? [[1, 2]] : undefined })) });
  });
  await page.reload();
  await shows(plot("Gearbox oil temp"), /Gaps in T1, where the median is of the rest/);
  await page.unrouteAll({ behavior: "ignoreErrors" });
});

test("an earlier alert is laid over a later one, and stays in its address", async () => {
  await until("the first alert to be well past", () => Date.now() > Date.parse(first.time) + 35_000);
  await site.command("overheat 1 4");
  second = await until("the alert", async () => (await alerts("rule=1&turbine=4"))[0]);
  await page.goto(`${site.hq}/alerts/${second.id}`);
  await page.getByLabel("Lay over").selectOption(first.id);
  await shows(plot("Rotor speed"), /Dotted: the earlier alert/);
  await page.waitForURL(/over=/);
  await amend(/\/alerts\?rule=/, (found) => found.alerts.forEach((a) => (a.standing = "withdrawn")));
  await page.reload();
  await shows(plot("Rotor speed"), /Dotted: the earlier alert/);
  await shows(page.getByLabel("Lay over"), /· withdrawn/);
  await page.unrouteAll({ behavior: "ignoreErrors" });
});

test("the alerts with no verdict are listed, and opened in turn", async () => {
  await until("both of the other rule's alerts", async () => (await alerts("rule=2")).length === 2);
  await site.api("PATCH", "/alerts/review", { alerts: [second, ...(await alerts("rule=2"))].map((a) => a.id), verdict: "real fault" });
  await press("Next with no verdict");
  await soon(() => assert.equal(new URL(page.url()).pathname, `/alerts/${first.id}`));
  await shows(page.locator("h1"), /turbine 2/);
  await press("Next with no verdict");
  await see(/every other alert has a verdict/i);
  await page.goto(`${site.hq}/alerts?rule=1`);
  await shows(page.locator(".alert-row", { hasText: "turbine 4" }), /real fault/);
  await page.getByLabel("Verdict").selectOption("No verdict");
  await rows(1);
  await shows(page.locator(".alert-row"), /turbine 2/);
});
