// The control room: the Handover page, outages, and receivers that are mended while their messages wait.
import assert from "node:assert/strict";
import { once } from "node:events";
import { createServer } from "node:http";
import { after, before } from "node:test";
import { alerts, newPage, page, password, press, see, setUp, shows, signIn, site, soon, test, watching } from "./shift.js";
import { until } from "./site.js";

setUp("farms = 3\nedges = 3\nturbines = 2\n");

const key = "Bearer k3y-of-the-orders", got = [], dialog = (on) => on.getByRole("dialog");
const orders = createServer(async (request, response) => {
  const body = JSON.parse((await request.toArray()).join(""));
  if (request.url !== "/v2" || request.headers.authorization !== key) return response.writeHead(404).end(`Not for ${request.headers.authorization}`);
  got.push(body);
  response.end();
});
let admin, crew;

before(() => once(orders.listen(0, "127.0.0.1"), "listening"));
after(() => orders.close().closeAllConnections());

async function overheat(farm, turbine) {
  await site.command(`overheat ${farm} ${turbine}`);
  return until("the alert", async () => (await alerts(`farm=${farm}&turbine=${turbine}`))[0]);
}

test("a receiver has a name, a header and a secret to copy", async () => {
  await site.api("POST", "/users", { name: "root", role: "admin", password });
  admin = await newPage();
  await signIn(admin, `${site.hq}/admin`, "root");
  await press("Add a receiver…", admin);
  const form = dialog(admin);
  await form.getByLabel("Name", { exact: true }).fill("Work <b>hot</b> orders");
  await form.getByLabel("Format").selectOption("json");
  await form.getByLabel("Address").fill(`http://127.0.0.1:${orders.address().port}/v1`);
  await press("Add a header", form);
  await form.getByLabel("Header", { exact: true }).fill("Authorization");
  await form.getByLabel("Its value").fill(key);
  for (const event of ["raised", "verdict"]) await form.getByLabel(event, { exact: true }).check();
  await form.getByLabel("All farms").uncheck();
  await press("Add", form);
  await shows(form, /Tick at least one farm/);
  await form.getByLabel("Farm 2").check();
  await press("Add", form);
  await shows(admin.locator(".secret"), /^Messages for Work <b>hot<\/b> orders are signed/);
  await press("Copy", admin);
  await see("Copied", admin);
  assert.equal(await admin.evaluate(() => navigator.clipboard.readText()), await admin.locator(".secret code").innerText());
});

test("its failure is told to the farm's responder, and a change of it loses nothing", async () => {
  await watching((await site.api("POST", "/rules", { name: "hot oil", text: 'read gearbox oil temp | critical if above 95 | clear manually' })).id);
  await site.api("POST", "/users", { name: "crew", role: "responder", farms: [2], password });
  crew = await newPage();
  await signIn(crew, `${site.hq}/handover`, "crew");
  const alert = await overheat(2, 1);
  await shows(crew.locator("#outages"), /receiver "Work <b>hot<\/b> orders" have not been delivered.*Next: Watch the Alerts page/s);
  assert.doesNotMatch(await crew.locator("body").innerText(), /127\.0\.0\.1|404/);
  await shows(admin.locator("#webhooks"), /status 404: "Not for …"/);

  await press("Change…", admin.locator("#webhooks"));
  await dialog(admin).getByLabel("Address").fill(`http://127.0.0.1:${orders.address().port}/v2`);
  await press("Save", dialog(admin));
  await soon(() => assert.deepEqual(got.map((m) => [m.event, m.alerts[0].id]), [["alert_raised", alert.id]]));
  await soon(async () => assert.doesNotMatch(await crew.locator("#outages").innerText(), /receiver/));
  const [hook] = await site.api("GET", "/webhooks");
  assert.deepEqual([hook.farms, hook.header_names, hook.severity], [[2], ["Authorization"], "warn"]);
  assert.doesNotMatch(JSON.stringify(hook) + (await admin.content()), /k3y/);

  await site.api("PATCH", "/alerts/review", { alerts: [alert.id], verdict: "real fault" });
  await soon(() => assert.equal(got.at(-1).alerts[0].review?.verdict, "real fault"));
});

test("a stale form of a receiver undoes nobody's change", async () => {
  await press("Change…", admin.locator("#webhooks"));
  await site.api("PATCH", `/webhooks/${encodeURIComponent("work <b>hot</b> orders")}`, { farms: [2, 3] });
  await dialog(admin).getByLabel("All farms").check();
  await press("Save", dialog(admin));
  await shows(dialog(admin), /Somebody else has changed this/);
  await press("Cancel", dialog(admin));
  assert.deepEqual((await site.api("GET", "/webhooks"))[0].farms, [2, 3]);
});

test("a stale form of a receiver can still be saved, and changes only what was typed", async () => {
  const { id } = await site.api("POST", "/webhooks", { name: "duty", url: "http://127.0.0.1:9", severity: "critical", if_unacked_seconds: 3600 });
  await press("Change…", admin.locator("#webhooks tr", { hasText: "duty" }));
  await site.api("PATCH", `/webhooks/${id}`, { farms: [2] });
  await dialog(admin).getByLabel("link lost").uncheck();
  await press("Save", dialog(admin));
  await shows(dialog(admin), /Somebody changed this receiver.*farm 2/s);
  await press("Keep mine", dialog(admin));
  await press("Save", dialog(admin));
  await dialog(admin).waitFor({ state: "detached" });
  const { farms, events } = (await site.api("GET", "/webhooks")).find((hook) => hook.id === id);
  assert.deepEqual([farms, events], [[2], ["alert_raised", "alert_acked", "alert_withdrawn", "alert_cleared"]]);
  await site.api("DELETE", `/webhooks/${id}`);
});

test("one page says what is active, shelved and not watched", async () => {
  const [seen, other] = [await overheat(1, 1), await overheat(3, 1)];
  await site.api("POST", "/alerts/ack", { alerts: [seen.id], note: "A crew goes at 07:00." });
  await site.api("POST", "/shelves", { farm: 3, turbine: 2, reason: "oil change", until: new Date(Date.now() + 3_600_000).toISOString() });
  await overheat(3, 2);
  await site.api("POST", "/rules", { name: "lower limit", text: "read gearbox oil temp | alert if above 90", trial: true, confirm: true });
  await signIn(page, site.hq, "ann");
  await page.getByRole("link", { name: "Handover", exact: true }).click();
  await shows(page.locator("#active"), /Farm 2.*hot oil on turbine 1.*Not acknowledged.*Farm 3.*Farm 1.*A crew goes at 07:00.*Acknowledged by/s);
  await shows(page.locator("#shelves"), /Farm 3, turbine 2.*oil change/s);
  await shows(page.locator("#shelved"), /Farm 3.*hot oil on turbine 2/s);
  await shows(page.locator("#unwatched"), /Farm 3.*Turbine 2\s+Every rule is shelved.*On trial.*lower limit/s);
  await page.locator("#active tbody", { hasText: "Farm 3" }).getByRole("link").click();
  await page.waitForURL(`**/alerts/${other.id}*`);
  await page.goBack();
  await shows(crew.locator("#unwatched"), /lower limit/);
  assert.doesNotMatch(await crew.locator("main").innerText(), /Farm [13]|oil change/);
});

test("many troubles of one farm hide no other's, and each says what to do", async () => {
  for (const fault of ["pause f1-edge-2", "pause f2-edge-2", "pause f2-edge-3", "link-down 3"]) await site.command(fault);
  await shows(page.locator(".top .banner"), /No link: farms? (2–)?3\..*Machine down: farms? 1/s);
  await shows(page.locator("#outages tbody", { hasText: "Farm 3" }), /No link.*Next: Call the site/s);
  await shows(page.locator("#outages tbody", { hasText: "Farm 1" }), /f1-edge-2 is down.*Next: Have somebody check the power/s);
  await shows(page.locator("#active tbody", { hasText: "Farm 3" }), /When last heard/);
  await shows(page.locator("#missed"), /no all-clear for farms .*3/);
  await shows(page.locator("#unwatched"), /Farm 3.*not known to be watched/s);
  await page.setViewportSize({ width: 360, height: 800 });
  await soon(async () => assert.ok(await page.evaluate(() => [document.documentElement, ...document.querySelectorAll(".card")].every((e) => e.scrollWidth <= e.clientWidth)), "it scrolls sideways"));
  await page.getByRole("link", { name: "Fleet", exact: true }).click();
  await shows(page.locator("#outages"), /Next: Call the site/);
  await page.getByRole("link", { name: "Sensors", exact: true }).click();
  await page.getByLabel("Turbine's number or name").waitFor();
});

test("a tab keeps nothing of the farms that its person has lost", async () => {
  const tab = await newPage(), [other] = await alerts("farm=1");
  await signIn(tab, `${site.hq}/alerts/${other.id}`, "vic");
  await shows(tab.locator("main"), /Farm 1/i);
  await site.api("PATCH", "/users/vic", { farms: [2] });
  await soon(async () => assert.doesNotMatch(await tab.locator("body").innerText(), /farm 1|hot oil/i));
});
