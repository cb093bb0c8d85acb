// An engineer searches a weekend's alerts, works through them from the keyboard, and takes a table away.
import assert from "node:assert/strict";
import { execFileSync } from "node:child_process";
import { readFileSync } from "node:fs";
import { alerts, drawn, fullHistory, newPage, page, press, rows, see, setUp, shows, signIn, site, soon, test, watching } from "./shift.js";
import { apiOf, until } from "./site.js";

setUp("turbines = 4\n");

const isAt = (alert) => soon(async () => {
  assert.equal(new URL(page.url()).pathname, `/alerts/${alert.id}`);
  assert.match(await page.locator("h1").innerText(), new RegExp(`turbine ${alert.turbine}`));
});
const reviewOf = async ({ id }) => (await site.api("GET", `/alerts/${id}`)).review;
const run = (...words) => execFileSync(site.program, words, { env: { ...process.env, WINDSNAP_URL: site.hq, WINDSNAP_TOKEN: site.token }, encoding: "utf8", stdio: "pipe", maxBuffer: 1 << 28 });
const shot = (name) => process.env.WINDSNAP_SHOTS && page.screenshot({ path: `${process.env.WINDSNAP_SHOTS}/${name}.png` });
let hot;

test("the list is searched by component, code and words, and stays live", async () => {
  const rules = { hot: "read gearbox oil temp | alert if above 95 | snapshot turbine state, gearbox temps from neighbours", running: "read turbine state | warn if producing" };
  for (const [name, text] of Object.entries(rules)) await watching((await site.api("POST", "/rules", { name, text, confirm: true })).id);
  await until("each turbine's state", async () => (await alerts("rule=2")).length === 4);
  await signIn(page, `${site.hq}/alerts`, "ann");
  await rows(4);
  await page.getByLabel("Component").selectOption("Gearbox");
  await see("No active alert matches.");
  await fullHistory;
  for (const turbine of [1, 2, 3]) {
    await site.command(`overheat 1 ${turbine}`);
    await rows(turbine);
  }
  hot = await alerts("component=gearbox");
  await page.getByLabel("Component").selectOption("All");
  await rows(7);
  await page.getByLabel("Code").fill(String((await alerts("rule=2"))[0].value));
  await rows(4);
  await page.getByLabel("Code").fill("");
  await page.getByLabel("Words").pressSequentially("Cooler OIL");
  await rows(0);
  await site.api("POST", "/alerts/ack", { alerts: [hot[1].id], note: "the cooler's fan" });
  await rows(1);
  await shows(page.locator(".alert-row"), /turbine 2/);
  const atFarm = await apiOf(site.farm, site.token)("GET", "/alerts?component=gearbox&words=oil");
  assert.deepEqual(atFarm.alerts.map((a) => a.id), hot.map((a) => a.id));
});

test("counts say where a search's alerts were, and lead there", async () => {
  await page.getByRole("link", { name: "Reset" }).click();
  await press("Counts");
  await shows(page.locator("#counts"), /7 alerts in all.*turbine 1\s+2.*turbine 4\s+1.*\(producing\)\s+4/s);
  await shot("counts");
  await page.locator("#counts").getByRole("link", { name: /turbine 4/ }).click();
  await rows(1);
  assert.match(run("alerts", "count", "--words", "producing"), /turbine 4 +1 .*turbine state +\d+ +producing +4/s);
});

test("keys give a verdict, and go on within the search", async () => {
  await page.goto(`${site.hq}/alerts?component=gearbox`);
  await page.locator(".alert-row a").first().click();
  await isAt(hot[0]);
  assert.ok((await page.locator("#verdict").boundingBox()).y < 300);
  await page.keyboard.press("1");
  await page.getByRole("button", { name: "Save and next" }).waitFor();
  await page.keyboard.press("n");
  await isAt(hot[1]);
  await page.keyboard.press("2");
  await page.getByLabel("Note", { exact: true }).pressSequentially("sensor 4 is loose");
  await drawn();
  await shot("verdict");
  await page.keyboard.press("Control+Enter");
  await isAt(hot[2]);
  await page.keyboard.press("4");
  await press("Save and next");
  await see(/saved, and the search has no older alert/i);
  assert.deepEqual((await Promise.all(hot.map(reviewOf))).map((r) => [r.verdict, r.note]), [["real fault", ""], ["bad sensor", "sensor 4 is loose"], ["test", ""]]);
  await page.getByRole("link", { name: "Back to the search" }).click();
  await rows(3);
  await page.getByLabel("Verdict").selectOption("Bad sensor");
  await rows(1);
  assert.deepEqual(JSON.parse(run("alerts", "list", "--verdict", "bad sensor", "--words", "loose fan", "--json")).map((a) => a.id), [hot[1].id]);
});

test("a viewer's keys change nothing, and still go on", async () => {
  const vic = await newPage();
  await signIn(vic, `${site.hq}/alerts/${hot[0].id}?in=rule%3D1`, "vic");
  await vic.getByRole("button", { name: "Next in the search" }).waitFor();
  for (const key of "3n") await vic.keyboard.press(key);
  await vic.waitForURL(new RegExp(hot[1].id));
  assert.equal((await reviewOf(hot[0])).verdict, "real fault");
  await vic.close();
});

test("the span in view comes as one table, as the command line gives it", async () => {
  await until("the snapshot", async () => (await site.api("GET", `/alerts/${hot[1].id}`)).saved);
  await page.goto(`${site.hq}/alerts/${hot[1].id}`);
  await press("±1 s");
  const link = page.getByRole("link", { name: "Table", exact: true });
  await soon(async () => assert.match(await link.getAttribute("href"), /from=-1&to=1/));
  const [download] = await Promise.all([page.waitForEvent("download"), link.click()]);
  const [header, ...table] = readFileSync(await download.path(), "utf8").trimEnd().split("\r\n").map((line) => line.split(","));
  assert.equal(header.join(), "\ufefftime,seconds,farm,turbine,sensor,unit,value,word,quality");
  const oil = table.filter((row) => row[4] === "gearbox oil temp");
  assert.ok(oil.length > 1 && oil.every((row) => Math.abs(row[1]) <= 1 && row[3] === "2" && row[5] === "°C"), String(oil));
  assert.equal(Math.fround(oil.find((row) => row[1] === "0")[6]), Math.fround(hot[1].value));
  assert.ok(table.some((row) => row[4] === "turbine state" && row[7] === "producing"));
  const whole = run("snapshot", "download", hot[1].id, "--format", "excel", "--turbine", "2", "-o", "-");
  for (const row of table) assert.ok(whole.includes(`${row.join()}\r\n`), row.join());
});

test("a link keeps the spectrum, the legend has the median, and a snapshot leads to more of it", async () => {
  await page.locator("#streams").scrollIntoViewIfNeeded();
  await page.locator("#streams tr", { hasText: "earbox bearing temp" }).getByRole("button", { name: "Neighbours" }).first().click();
  const plot = page.locator(".plot", { has: page.locator(".legend .over") });
  await shows(plot.locator(".legend .over"), /median\s+\d/);
  await plot.getByRole("button", { name: "Spectrum" }).click();
  await page.waitForURL(/spectra=/);
  await site.api("POST", "/snapshots", { more_of: hot[1].id, farm: 1, sensors: "grid voltage", turbines: [2] });
  await page.reload();
  await shows(page.locator(".spectrum .peaks"), /T2·1: .*T2·2: /);
  await page.locator(".spectrum").scrollIntoViewIfNeeded();
  await drawn();
  await shot("spectrum");
  assert.equal(await page.getByRole("link", { name: "Grid report" }).count(), 0, "it saved no grid voltage");
  await page.locator(".more-of").click();
  await see(/as more of/);
  await page.getByRole("link", { name: "Grid report" }).waitFor();
});
