// No all-clear or zero that can't be known, and no edit or alert lost unsaid. Two farms. Each test begins with no rule.
import assert from "node:assert/strict";
import { once } from "node:events";
import { createServer } from "node:http";
import { json } from "node:stream/consumers";
import { afterEach } from "node:test";
import { alerts, editor, fullHistory, newPage, page, password, press, see, setUp, shows, signIn, site, soon, test, watching, write } from "./shift.js";
import { apiOf, newTab, until } from "./site.js";

setUp("farms = 2\nturbines = 3\n");

afterEach(async () => {
  for (const { id } of await site.api("GET", "/shelves")) await site.api("DELETE", `/shelves/${id}`).catch(() => {}); // It may have ended.
  for (const { id } of await site.api("GET", "/rules")) await site.api("DELETE", `/rules/${id}`);
});

const dialog = () => page.getByRole("dialog");
const add = (name, text, more) => site.api("POST", "/rules", { name, text, confirm: true, ...more });
const oil = (limit, rest = "") => `read gearbox oil temp | alert if above ${limit}${rest}`;
const rowOf = (farm, on = page) => on.locator("tbody", { hasText: `Farm ${farm}` }).first();
const shelve = (what) => site.api("POST", "/shelves", { ...what, reason: "crew", until: new Date(Date.now() + 3600_000).toISOString() });

test("a turbine that no rule covers is not called watched", async () => {
  await site.api("POST", "/users", { name: "ada", role: "admin", password });
  await signIn(page, `${site.hq}/fleet`, "ada");
  await add("first", oil(95, " | only farm 1"));
  await add("second", oil(95, " | only farm 2 turbine 1"));
  await shows(rowOf(1), /3 turbines\s+Yes/);
  await shows(rowOf(2), /Only 1 of 3 turbines.*No rule covers turbines 2–3/s);
  await shows(page.locator(".figures"), /known to be watching\s+1 of 2/);
  await page.goto(`${site.hq}/alerts`);
  await see("No active alerts. That is no all-clear: no rule covers turbines 2–3 of farm 2.");
  await page.goto(`${site.hq}/alerts?farm=2&turbine=1`);
  await shows(page.locator(".empty").first(), "No active alert matches.");
});

test("a farm where nothing can ring is marked beside another's alerts, also when its rules are shelved", async () => {
  await watching((await add("first", oil(95, " | only farm 1 | clear manually"))).id);
  await site.command("overheat 1 1");
  await page.goto(`${site.hq}/alerts`);
  await shows(page.locator(".alert-row").first(), /Farm 1, turbine 1/);
  await shows(page.locator(".title"), /No rule covers farm 2/);
  const { id } = await add("second", oil(95, " | only farm 2"));
  await shelve({ rule: id, farm: 2 });
  await shows(page.locator(".title"), /^Alerts\s+Every rule is shelved on farm 2/);
  await page.goto(`${site.hq}/fleet`);
  await shows(rowOf(2), /3 turbines\s+No turbine.*Every rule is shelved on farm 2/s);
  await page.goto(`${site.hq}/rules/${id}`);
  await see("a shelf keeps it from ringing on 3 turbines of farm 2");
});

test("New rule is empty, and leaves a draft alone", async () => {
  await page.goto(`${site.hq}/rules/new`);
  await write(oil(101));
  await page.getByLabel("Name").fill("half done");
  await page.getByRole("link", { name: "Fleet", exact: true }).click();
  const second = await newTab(page.context());
  for (const [tab, limit] of [[second, 102], [page, 103]]) {
    await tab.goto(`${site.hq}/rules`);
    await tab.getByRole("link", { name: "New rule", exact: true }).click();
    assert.equal(await tab.getByLabel("Name").inputValue(), "");
    await write(oil(limit), tab);
    await press("Start rule", tab);
    await see("Version 1", tab);
  }
  await second.close();
  assert.ok((await site.api("GET", "/rules")).every((rule) => rule.name !== "half done"));
  await page.goto(`${site.hq}/rules`);
  await page.locator("#drafts").getByRole("link", { name: "half done" }).click();
  await shows(editor(), oil(101));
  await press("Discard it");
  await page.goto(`${site.hq}/rules`);
});

test("keeping a new name keeps somebody else's new limit", async () => {
  const { id } = await add("oil", oil(101));
  await page.goto(`${site.hq}/rules/${id}`);
  await page.getByLabel("Name").fill("hot oil");
  await site.api("PATCH", `/rules/${id}`, { text: oil(102) });
  await press("Keep mine");
  await press("Save changes");
  const saved = await until("the save", () => site.api("GET", `/rules/${id}`).then((rule) => rule.version === 3 && rule));
  assert.deepEqual([saved.name, saved.text], ["hot oil", oil(102)]);
});

test("a new limit moves both ends of an even range, and ticks no rules that share only a number", async () => {
  const texts = { range: "alert if outside -25 to 25", cold: "alert if below 10", odd: "compare with farm | alert if above 10" };
  for (const [name, text] of Object.entries(texts)) await add(name, `read gearbox oil temp | ${text}`, { trial: true });
  await page.goto(`${site.hq}/rules`);
  await press("Change a limit…");
  await dialog().getByLabel("From", { exact: true }).fill("10");
  await dialog().getByLabel("To", { exact: true }).fill("30");
  await shows(dialog(), /test different things.*cold \(below.*odd \(compare with farm, above.*Change 0 rules/s);
  await dialog().getByLabel("From", { exact: true }).fill("25");
  await dialog().getByLabel("Go ahead").check();
  await press("Change 1 rule", dialog());
  await soon(async () => assert.match((await site.api("GET", "/rules"))[0].text, /outside -30 to 30$/));
});

test("a person's dialog says that somebody else has changed them", async () => {
  const roleOfVic = async () => (await site.api("GET", "/users")).find((user) => user.name === "vic").role;
  await page.goto(`${site.hq}/admin`);
  await press("Change…", page.locator("#users tr", { hasText: "vic" }));
  await site.api("PATCH", "/users/vic", { role: "admin" });
  await press("Save", dialog());
  await see("Somebody else made vic admin", dialog());
  await press("Keep mine");
  // A change that crosses the save is not overwritten either.
  await page.route("**/users/vic", (route) => site.api("PATCH", "/users/vic", { role: "operator" }).then(() => route.continue()), { times: 1 });
  await press("Save", dialog());
  await see("Somebody else made vic operator", dialog());
  assert.equal(await roleOfVic(), "operator");
  await press("Keep mine");
  await press("Save", dialog());
  await dialog().waitFor({ state: "detached" });
  assert.equal(await roleOfVic(), "viewer");
});

test("an escalation that is removed and added again pages for what nobody has acknowledged", async (t) => {
  const heard = [], receiver = createServer((request, response) => json(request).then((message) => response.end(void heard.push(message))));
  await once(receiver.listen(0, "127.0.0.1"), "listening");
  t.after(() => receiver.close().closeAllConnections());
  const url = `http://127.0.0.1:${receiver.address().port}`;
  await site.api("POST", "/webhooks", { url, severity: "critical", if_unacked_seconds: 3600 });
  const { id } = await add("critical oil", "read gearbox oil temp | critical if above 95 | only farm 2 | clear manually");
  await watching(id);
  await site.command("overheat 2 2");
  const alert = await until("the alert", async () => (await alerts(`rule=${id}`))[0]);
  await page.goto(`${site.hq}/admin`);
  await press("Remove…", page.locator("#webhooks"));
  await press("Remove", dialog());
  await press("Add a receiver…");
  await dialog().getByLabel("Format").selectOption("json");
  await dialog().getByLabel("Address").fill(url);
  await dialog().getByLabel("Lowest severity").selectOption("critical");
  await dialog().getByLabel("Remind every").fill("60");
  await press("Add", dialog());
  await soon(() => assert.deepEqual(heard.map((message) => [message.event, message.alerts.map((a) => a.id)]), [["alert_raised", [alert.id]]]));
  await site.api("DELETE", `/webhooks/${(await site.api("GET", "/webhooks"))[0].id}`);
});

let report;

/** Opens the grid report of a fault on farm 1, where turbine 2 stops for 8 s, while farm 2 has no link. */
async function gridReport() {
  const { id } = await add("dip", "read grid voltages | group by turbine | critical if below 600 V | snapshot grid voltages, power from all farms");
  await watching(id);
  await fullHistory;
  await site.command("link-down 2");
  await site.command("grid-fault 1");
  await site.command(JSON.stringify({ type: "step", farm: 1, turbine: 2, kind: "power", value: 0.001, for: "8s" }));
  const { time } = await until("the alert", async () => (await alerts(`rule=${id}`))[0]);
  const address = `/grid-report?at=${time}`;
  await until("farm 1's samples", async () => (await site.api("GET", `${address}&format=json`)).farms[0].turbines?.every((turbine) => turbine.outcome !== "not known"));
  const tab = await newPage();
  await tab.setContent(await (await page.request.get(`${site.hq}/api/v1${address}`)).text());
  return tab;
}

test("a grid report tells of a stop that was too short for a trip", async () => {
  report = await gridReport();
  const [first, second] = await report.locator("table").nth(1).locator("tbody tr").allInnerTexts();
  assert.match(first, /kept producing/);
  assert.match(second, /no power for (7\.9|8\.0|8\.1) s from .*then resumed/);
});

test("a grid report counts nothing for a farm that has sent nothing", async () => {
  const cells = await report.locator("table").first().locator("tbody tr").nth(1).locator("td").allInnerTexts();
  assert.deepEqual(cells.slice(1, 6), ["3", ...Array(4).fill("not known")]);
});

test("a trial on a farm with no link has no count", async () => {
  const { id } = await add("oil", oil(120, " | only farm 2"));
  await watching(id);
  await site.command("link-down 2");
  await page.goto(`${site.hq}/rules/${id}`);
  await press("Put on trial");
  await see("on trial, and what it would have raised on farm 2 is not known");
  assert.doesNotMatch(await page.locator("main").innerText(), /raised 0/);
});

test("a leader that keeps its link without its quorum shows no empty backlog", async () => {
  const edges = await until("a leader", async () => {
    const [farm] = (await apiOf(site.farm, site.token)("GET", "/fleet")).farms;
    return farm.edges.filter((edge) => edge.leader).length === 1 && farm.edges;
  });
  await page.goto(`${site.hq}/fleet`);
  for (const edge of edges.filter((edge) => !edge.leader)) await site.command(`kill ${edge.name}`);
  await see(/Farm 1: (There is no link|The farm has lost its quorum)/);
  const cells = await rowOf(1).locator("tr").first().locator("td").all();
  for (const cell of cells.slice(5, 8)) assert.ok((await cell.innerText()) === "Not known" || (await cell.getAttribute("class")).includes("old"), await cell.innerText());
  assert.match(await page.locator(".figures").innerText(), /Waiting to be sent\s+(Not known|At least)/);
});
