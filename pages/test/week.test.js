// An operator's week on a site that has its own names for its turbines.
import assert from "node:assert/strict";
import { alerts, amend, drawn, page, press, see, setUp, shows, signIn, site, soon, test, watching } from "./shift.js";
import { apiOf, until } from "./site.js";

const row = (text) => page.locator(".alert-row", { hasText: text });
const dialog = () => page.getByRole("dialog");
const ruleNames = () => page.locator(".rules .what > a").allInnerTexts();

setUp("turbines = 3\n");

test("a turbine that has no alert is shelved by its name", async () => {
  const catalog = await site.api("GET", "/catalog");
  await signIn(page, site.hq, "ann");
  for (const turbine of catalog.farms[0].turbines) turbine.name = `HOT_T${turbine.id}0`;
  await site.api("PUT", "/catalog", { ...catalog, version: catalog.version + 1 });

  await press("Shelve a turbine or rule…");
  await dialog().getByLabel("Turbine").selectOption("HOT_T30 (3)");
  await dialog().getByLabel("Reason").fill("crew up the tower");
  const end = dialog().getByLabel("Until"), inFourHours = await end.inputValue();
  await end.fill("2020-01-01T16:00");
  await press("Shelve", dialog());
  await shows(dialog(), /That time has passed/);
  await end.fill(inFourHours);
  await press("Shelve", dialog());
  await shows(page.locator("#shelves"), /Farm 1, turbine 3 \(HOT_T30\)\s+Every rule\s+crew up the tower/);
});

test("an alert, its search and its snapshot have the turbine's name", async () => {
  const rules = {
    never: "read ambient temp | alert if above 55",
    hot: "read gearbox oil temp | alert if above 95 | clear manually | snapshot gearbox temps from neighbours",
    dip: "read converter module voltages | critical if below 620 V | snapshot only power",
  };
  for (const [name, text] of Object.entries(rules)) await watching((await site.api("POST", "/rules", { name, text, confirm: true })).id);
  await site.command("overheat 1 2");
  await page.getByRole("search").getByLabel("Turbine").selectOption("HOT_T20 (2)");
  assert.equal(new URL(page.url()).search, "?turbine=2");
  await page.getByRole("link", { name: "Farm 1, turbine 2 (HOT_T20)" }).click();
  await shows(page.locator("h1"), /^Farm 1, turbine 2 \(HOT_T20\): gearbox oil temp/);
  await drawn();
  await page.locator("#streams").scrollIntoViewIfNeeded();
  await page.locator("#streams tr", { hasText: "earbox oil temp" }).getByRole("button", { name: "Neighbours" }).click();
  await page.locator(".plot", { hasText: "HOT_T10" }).waitFor();
  await page.locator("#streams tr", { hasText: "earbox bearing temp" }).getByRole("button", { name: "Neighbours" }).first().click();
  const legend = page.locator(".legend", { hasText: "HOT_T30·6" });
  assert.ok(await legend.evaluate((list) => list.scrollHeight <= list.clientHeight), "the legend hides a turbine");
  await page.goto(`${site.hq}/rules/2`);
  await page.getByLabel("Turbine").selectOption("HOT_T10 (1)");
  await press("Show each step now");
  await see("gearbox oil temp");
});

test("a flood's row has the value of its gravest alert, and names no first among ties", async () => {
  await site.command("grid-fault 1");
  await until("the flood to come and go", async () => (await alerts("rule=3&active=false&limit=1000")).length === 192);
  const start = Date.now() - 60_000;
  let secondAfterMs;
  await amend(/\/api\/v1\/alerts\?/, (list) => {
    const flood = list.alerts.filter((a) => a.rule === 3 && a.turbine < 3).sort((a, b) => a.turbine - b.turbine || a.id.localeCompare(b.id));
    const at = (ms) => new Date(start + ms).toISOString().replace("Z", "000000Z");
    flood.forEach((a, i) => Object.assign(a, { severity: "warn", value: 610, time: at(i && 500) }));
    if (flood.length) Object.assign(flood.at(-1), { severity: "critical", value: 333, active: true, time: at(secondAfterMs) });
    list.alerts = flood;
  });
  // The feed would put the real alerts back.
  await page.route(/\/feed/, (route) => route.continue({ url: `${site.hq}/api/v1/feed?rule=1` }));
  for (const [ms, words] of [[9, /Tied for first: turbine 1 \(HOT_T10\)/], [11, /\. First: turbine 1 \(HOT_T10\)/]]) {
    secondAfterMs = ms;
    await page.goto(site.hq);
    await shows(row("Flood"), words);
    await shows(row("Flood"), /^\s*Critical.*333 V\s+1 active/s);
    await shows(page.locator(".card .aside").first(), "1 alert");
  }
  await page.unrouteAll({ behavior: "ignoreErrors" });
});

test("a flood that shares a row keeps its own place, value and instruction", async () => {
  await amend(/\/api\/v1\/alerts\?/, (list) => {
    list.alerts = list.alerts.filter((a) => a.rule === 3);
    const last = list.alerts.filter((a) => a.turbine === 2).sort((a, b) => a.time.localeCompare(b.time)).slice(-11);
    for (const a of last) Object.assign(a, { rule: 9, rule_name: "bearings", message: "Stop it", value: 96, unit: "°C" });
  });
  await page.route(/\/feed/, (route) => route.continue({ url: `${site.hq}/api/v1/feed?rule=1` }));
  await page.goto(site.hq);
  await shows(row("bearings"), /bearings Farm 1, turbine 2 \(HOT_T20\): 96 °C, 0 of 11 active\s+Stop it/);
  await page.unrouteAll({ behavior: "ignoreErrors" });
});

test("a rule that is shelved says where it doesn't ring", async () => {
  await site.api("POST", "/shelves", { rule: 1, reason: "new probes", until: new Date(Date.now() + 3_600_000) });
  await page.goto(`${site.hq}/rules`);
  await shows(page.locator(".rules tr", { hasText: "never" }), /Shelved on every farm/);
  assert.equal(await page.getByText("Shelved on").count(), 1);
  await page.goto(`${site.hq}/rules/1`);
  await see(/This rule is quiet on every farm until .*new probes/);
  await see(/Every rule is quiet on farm 1, turbine 3 \(HOT_T30\) until .*crew up the tower/);
});

test("the rules are listed by how noisy they were", async () => {
  await page.goto(`${site.hq}/rules`);
  for (const [order, first] of [["Noisiest first", "dip"], ["Longest active first", "hot"], ["Quietest first", "never"]]) {
    await page.getByLabel("Order").selectOption(order);
    await soon(async () => assert.equal((await ruleNames())[0], first));
  }
  await shows(page.locator(".rules"), /In the last 7 days.*No alerts.*1 alert\s+all on farm 1, turbine 2 \(HOT_T20\)\s+1 active.*192 alerts\s+64 on/s);
});

test("an alert whose rule was removed says so", async () => {
  await site.api("DELETE", "/rules/2");
  await page.goto(`${site.hq}/alerts?rule=2`);
  await see("Cleared because the rule was changed or removed");
});

test("with two of three edges dead, headquarters doesn't blame the link", async () => {
  await watching((await site.api("POST", "/rules", { name: "oil", text: "read gearbox oil temp | alert if above 95" })).id);
  // An edge that has led may keep its link, and tell of the lost quorum itself. So the leader dies, and last, which leaves no time to elect the third.
  const edges = await until("a leader", async () => {
    const [farm] = (await apiOf(site.farm, site.token)("GET", "/fleet")).farms;
    return farm.edges.filter((edge) => edge.leader).length === 1 && farm.edges;
  });
  await site.command(`kill ${edges.findLast((edge) => !edge.leader).name}`);
  await site.command(`kill ${edges.find((edge) => edge.leader).name}`);
  await see("either that is down, or half or more of its edge machines are");
  await site.command("overheat 1 1");
  await shows(page.locator(".top .banner"), /edge machines seem to be down, and not its link/);
  await page.goto(`${site.hq}/alerts/${(await alerts("turbine=1"))[0].id}`);
  await see("Waiting for the farm's machines");
});
