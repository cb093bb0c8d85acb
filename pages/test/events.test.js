// A gateway brings a turbine's codes while an edge dies and the link is down. An engineer then reads and searches them.
import assert from "node:assert/strict";
import { readFileSync } from "node:fs";
import { request } from "node:https";
import { join } from "node:path";
import { after } from "node:test";
import { setTimeout as sleep } from "node:timers/promises";
import { alerts, amend, newPage, page, press, see, setUp, shows, signIn, site, soon, test, watching } from "./shift.js";
import { apiOf, until } from "./site.js";

setUp('turbines = 2\ngenerators = 0\nwiring = "site"\n');

// The story is in the last ten minutes that are over, so that no test waits for a period's end.
const period = 600_000, start = (Math.floor(Date.now() / period) - 1) * period, second = (n) => start + 1000 * n;
const shown = (n) => new Date(second(n)).toISOString().slice(11, 19);
const codeAt = (n) => (n < 100 || n >= 400 ? 0 : n < 103 ? 3130 : 62003), doorAt = (n) => (n >= 180 && n < 240 ? n % 2 : 0);
const rowsOf = (text) => page.locator("#events tbody tr", { hasText: text });

let token, edges, sent = -1, heat = 40, hasEnded = false;
after(() => (hasEnded = true));

function post(edge, body) {
  const ca = readFileSync(join(site.folder, edge.name, "data/credentials/ca.pem"));
  return new Promise((done) => request(`https://${edge.influx.dial}/write?precision=ms`, { method: "POST", ca, headers: { Authorization: `Token ${token}` } }, (answer) => done(answer.resume().statusCode === 204))
    .on("error", () => done(false)).end(body));
}

/** Sends all that it has not, to whichever edge takes it. Turbine 1 is silent from 500 s to 520 s. */
async function flush() {
  const lines = [], last = Math.floor((Date.now() - start) / 1000);
  for (let n = sent + 1; n <= last; n++) {
    if (n <= 500 || n >= 520) lines.push(`scada,turbine=1 alarm_code=${codeAt(n)},tower_door=${doorAt(n)},oil_temp=${heat} ${second(n)}`);
    lines.push(`scada,turbine=2 alarm_code=${n < 50 ? 0 : 3130},tower_door=0,oil_temp=40 ${second(n)}`);
  }
  for (const edge of edges) {
    if (await post(edge, lines.join("\n"))) return (sent = last);
  }
}

test("codes reach headquarters through a dead edge and a link that is down", async () => {
  const catalog = await site.api("GET", "/catalog"), ids = [0, 1, 2].map((n) => catalog.kinds.length + n), kind = (n, name, more) => ({ id: ids[n], name, component: "control", count: 1, hz: 1, ...more });
  catalog.kinds.push(kind(0, "alarm code", { states: [{ value: 0, name: "no alarm" }, { value: 3130, name: "pitch fault" }, { value: 62003, name: "<b>hot</b> bearing" }] }),
    kind(1, "tower door", { class: "switch" }), kind(2, "oil temp", { unit: "°C" }));
  catalog.models[0].kinds = ids;
  for (const turbine of catalog.farms[0].turbines) delete turbine.hz;
  await site.api("PUT", "/catalog", catalog);
  token = (await site.api("POST", "/tokens", { name: "scada", role: "gateway", farm: 1 })).secret;
  const rule = await site.api("POST", "/rules", { name: "hot", text: "read oil temp | alert if above 95", confirm: true });
  edges = JSON.parse(readFileSync(join(site.folder, "layout.json"), "utf8")).nodes.filter((n) => n.role === "edge");
  await until("the farm to have the rule", async () => (await apiOf(site.farm, site.token)("GET", "/rules")).length);
  await site.command("link-down 1");
  await until("an edge to take the backlog", flush);
  await site.command(`kill ${edges[0].name}`);
  (async () => {
    while (!hasEnded) await Promise.all([flush(), sleep(1000)]);
  })().catch(() => {}); // The cluster's folder goes as the last test ends.
  const search = `/events?since=${new Date(start).toISOString()}&until=${new Date(start + period - 1).toISOString()}`;
  assert.deepEqual((await site.api("GET", search)).gaps.map((g) => [g.reason, g.turbines]), [["no_record", [1, 2]]]);
  const atFarm = () => apiOf(`http://${edges[1].web.dial}`, site.token)("GET", search).catch(() => {});
  const whole = await until("the farm's own log", () => atFarm().then((log) => log?.gaps.every((g) => g.reason !== "no_record") && log), 180);
  await site.command("link-up 1");
  await soon(async () => assert.deepEqual(await site.api("GET", search), whole));
  await watching(rule.id);
});

test("a snapshot lists the day before in words, with what was left out or not seen", async () => {
  heat = 99;
  await signIn(page, `${site.hq}/alerts/${(await until("the alert", async () => (await alerts("rule=1"))[0])).id}`, "vic");
  await shows(rowsOf("Not seen"), new RegExp(`${shown(500)} to ${shown(520)}.*Alarm code, tower door: no samples came`));
  await shows(rowsOf("Left out"), new RegExp(`${shown(200)} to ${shown(239)}.*Tower door: chattering, with 38 changes counted`));
  await press("Hide it");
  await shows(rowsOf("went from").first(), new RegExp(`${shown(400)}.000\\s+Alarm code went from 62003 \\(<b>hot</b> bearing\\) to 0 \\(no alarm\\)`));
  await shows(rowsOf("went from").last(), new RegExp(`${shown(100)}.000\\s+Alarm code went from 0 \\(no alarm\\) to 3130 \\(pitch fault\\)`));
  assert.equal(await rowsOf("went from").count(), 3);
});

test("switches that change often crowd out no code", async () => {
  const tab = await newPage();
  await amend(/\/api\/v1\/events\?(?!.*only=)/, (log) => (log.next = "more"), tab);
  await signIn(tab, page.url(), "vic");
  await see("so this leaves out the switches", tab);
  await soon(async () => assert.equal(await tab.locator("#events tbody tr", { hasText: "went from" }).count(), 3));
  await tab.close();
});

test("events are searched by code, turbine and time", async () => {
  await page.getByRole("link", { name: "Open in Events" }).click();
  await see("This leaves out tower door");
  await page.getByLabel("Turbine").selectOption("");
  await page.getByLabel("Code or word").fill("Pitch Fault");
  await press("Search");
  await soon(async () => assert.deepEqual((await rowsOf("went from").allInnerTexts()).map((row) => /(\d\d:\S+)\.000.*(turbine \d)/s.exec(row).slice(1).join()),
    [`${shown(103)},turbine 1`, `${shown(100)},turbine 1`, `${shown(50)},turbine 2`]));
  const csv = await page.evaluate(async (href) => (await fetch(href)).text(), await page.getByRole("link", { name: "CSV" }).getAttribute("href"));
  assert.match(csv, new RegExp(`${shown(50)}.000,,1,2,alarm code,change,3130,pitch fault,0,no alarm,`));
  await page.getByLabel("To (UTC)").fill(new Date(start - 86_400_000).toISOString().slice(0, 10));
  await page.getByLabel("From").fill(new Date(start - 86_400_000).toISOString().slice(0, 10));
  await press("Search");
  await see("No change is listed for that time.");
  await page.getByLabel("Code or word").fill("pitch flaut");
  await press("Search");
  await see(/Code must be a number/);
});

test("a code's trend is its highest, and no average", async () => {
  await page.goto(`${site.hq}/trends?sensor=alarm code&turbine=1&since=${new Date(start).toISOString()}&until=${new Date(start + period).toISOString()}`);
  await page.getByRole("img", { name: "Trend of alarm code" }).locator(".u-over").hover();
  await shows(page.locator(".readout"), /T1 62,?003$/);
  await page.getByRole("link", { name: "List its changes" }).click();
  await soon(async () => assert.equal(await rowsOf("went from").count(), 3));
});
