// Two people handle the same alerts, and the farm's link and machines fail under them.
import assert from "node:assert/strict";
import { alerts, amend, drawn, newPage, page, password, press, see, setUp, shows, signIn, site, soon, test, watching, write } from "./shift.js";
import { apiOf, until } from "./site.js";

const row = (text, on = page) => on.locator(".alert-row", { hasText: text });
const rowOf = (alert, on = page) => on.locator(".alert-row", { has: on.locator(`a[href="/alerts/${alert.id}"]`) });
const dialog = (on = page) => on.getByRole("dialog");
const note = (on = page) => on.getByRole("textbox", { name: "Note", exact: true });
const reviewOf = async (alert) => (await site.api("GET", `/alerts/${alert.id}`)).review;
const banner = (on = page) => on.locator(".top .banner");

let bob, hot, odd;

setUp("turbines = 4\n");

test("a comparison's value is not passed off as the sensor's reading", async () => {
  const rules = {
    hot: "read gearbox oil temp | alert if above 95 | clear manually",
    odd: "read gearbox oil temp | compare with farm | warn if above 30°C | clear manually",
    dip: "read converter module voltages | critical if below 620 V | clear manually | snapshot only power",
  };
  for (const [name, text] of Object.entries(rules)) await watching((await site.api("POST", "/rules", { name, text, confirm: true })).id);
  await signIn(page, site.hq, "ann");
  bob = await newPage();
  await signIn(bob, site.hq, "bob");
  await site.command("overheat 1 2");
  await site.command("grid-fault 1");
  await shows(row("odd"), /difference/);
  await see("Flood of 256");
  hot = await until("the hot alert", async () => (await alerts("rule=1"))[0]);
  [odd] = await alerts("rule=2");
});

test("two people acknowledge at once, and every note is shown", async () => {
  for (const [tab, words] of [[page, "crew sent"], [bob, "oil sample ordered"]]) {
    await press("Details", rowOf(hot, tab));
    await press("Acknowledge…", rowOf(hot, tab));
    await dialog(tab).getByLabel("Note").fill(words);
  }
  for (const tab of [page, bob]) {
    await press("Acknowledge", dialog(tab));
    await dialog(tab).waitFor({ state: "detached" });
  }
  await press("Add a note…");
  await dialog().getByLabel("Note").fill("crew on site");
  await press("Add note");
  await press("Clear…", rowOf(hot));
  await dialog().getByLabel("Note").fill("fan replaced");
  await press("Clear", dialog());
  await shows(rowOf(hot, bob), /Cleared by ann/);
  await press("Details", rowOf(hot, bob));
  await shows(rowOf(hot, bob), /ann: fan replaced/);
  await bob.goto(`${site.hq}/alerts/${hot.id}`);
  await shows(bob.locator(".notes"), /^Acknowledged by ann.*crew sent\nNote by bob.*oil sample ordered\nNote by ann.*crew on site\nCleared by ann.*fan replaced$/);
});

test("a verdict's draft outlasts someone else's save and a reload, and replaces only what was touched", async () => {
  await page.goto(`${site.hq}/alerts/${hot.id}`);
  await note().fill("the cooler's fan");
  await bob.getByText("Real fault").click();
  await note(bob).fill("a bearing");
  await bob.getByLabel("Never delete").check();
  await press("Save verdict", bob);
  await shows(page.locator(".verdict[role=alert]"), /bob saved a verdict.*a bearing/s);
  await page.reload();
  await press("Keep mine");
  await press("Save verdict");
  await see("Saved by ann");
  const { verdict, note: words, hold } = await reviewOf(hot);
  assert.deepEqual([verdict, words, hold], ["real fault", "the cooler's fan", true]);
  assert.equal(await reviewOf(odd), undefined);
});

test("a flood's verdict reaches all of it and no other alert, and overwrites nothing unseen", async () => {
  const flood = await alerts("rule=3&limit=1000");
  await page.goto(site.hq);
  await press("Details", row("Flood"));
  await Promise.all([page.waitForResponse(/until=/), press("Verdict…")]);
  await dialog().getByText("Test", { exact: true }).click();
  await site.api("PATCH", "/alerts/review", { alerts: [flood[7].id], verdict: "bad sensor", note: "loose probe" });
  await press("Save verdict");
  await press("Keep mine");
  await press("Save verdict");
  await dialog().waitFor({ state: "detached" });
  await shows(row("Flood"), /Test by ann.*255 of 256/s);
  assert.deepEqual(new Set((await alerts("rule=3&limit=1000")).map((a) => a.review.verdict)), new Set(["test"]));
  assert.equal((await reviewOf(flood[7])).note, "loose probe");
  assert.equal((await reviewOf(hot)).verdict, "real fault");
});

test("a shelf quiets an active alert at once, and its end brings the alert back", async () => {
  const active = page.locator(".card", { has: page.getByRole("heading", { name: "Active" }) });
  await press("Details", row("odd"));
  await press("Shelve…", row("odd"));
  await page.getByLabel("Reason").fill("crew at work");
  await press("Shelve", dialog());
  await row("odd", active).waitFor({ state: "detached" });
  await shows(row("odd"), /Shelved/);
  await press("End now");
  await row("odd", active).waitFor();
  await page.locator("#shelves").waitFor({ state: "detached" });
});

test("a change that reaches its machine after the page's deadline is not made", async () => {
  const tab = await newPage();
  await signIn(tab, `${site.hq}/alerts`, "ann");
  await tab.route("**/api/v1/shelves", (route) => {
    const headers = route.request().headers(), before = Date.parse(headers["windsnap-before"]);
    // As if it had waited in a frozen machine for as long as the page waits.
    return route.continue({ headers: before ? { ...headers, "windsnap-before": new Date(before - 35_000).toISOString() } : headers });
  });
  await press("Details", row("odd", tab));
  await press("Shelve…", row("odd", tab));
  await tab.getByLabel("Reason").fill("too late");
  await press("Shelve", dialog(tab));
  await see("so nothing was done", tab);
  assert.ok((await site.api("GET", "/shelves")).every((shelf) => shelf.reason !== "too late"));
  await tab.close();
});

test("a page whose clocks have lost hours can still sign in", async () => {
  const tab = await newPage();
  await signIn(tab, `${site.hq}/alerts`, "ann");
  await tab.context().clearCookies();
  await tab.getByLabel("Password").waitFor();
  await tab.evaluate(() => {
    for (const clock of [performance, Date]) {
      const real = clock.now.bind(clock);
      clock.now = () => real() - 8 * 3_600_000;
    }
  });
  await tab.getByLabel("Name").fill("ann");
  await tab.getByLabel("Password").fill(password);
  await press("Sign in", tab);
  await tab.locator("nav").waitFor();
  await tab.close();
});

test("a provisional or withdrawn alert says so, and why", async () => {
  const without = [1, 3, 4].map((turbine) => ({ turbine, kind: hot.kind ?? 0, after: hot.time, through: hot.time }));
  const standings = {
    [odd.id]: { standing: "provisional", standing_reason: "turbine 3 has not been heard", value: 16_777_217 },
    [hot.id]: { standing: "withdrawn", standing_reason: "late samples show that it stayed below the limit", without },
  };
  const tab = await newPage();
  await signIn(tab, `${site.hq}/fleet`, "vic");
  await amend(/\/api\/v1\/alerts\?/, (list) => list.alerts.forEach((a) => Object.assign(a, standings[a.id])), tab);
  await amend(/\/snapshot\?/, ({ alert }) => Object.assign(alert, standings[alert.id]), tab);
  await until("the snapshots to be saved", async () => (await alerts("state=collecting")).length === 0);
  await tab.goto(site.hq);
  await shows(row("odd", tab), /Provisional: Turbine 3 has not been heard\..*16777217.*Active.*Provisional/s);
  await shows(rowOf(hot, tab), /Withdrawn: Late samples show/);
  assert.doesNotMatch(await rowOf(hot, tab).innerText(), /Cleared by/);
  await rowOf(hot, tab).getByRole("link", { name: "hot", exact: true }).click();
  await shows(tab.locator(".headline"), /Withdrawn: Late samples show/);
  await see("It was judged without gearbox oil temp of turbines 1, 3–4 in some or all of", tab);
  await tab.unrouteAll({ behavior: "ignoreErrors" });
  await tab.close();
});

for (const reason of ["sequence_gap", "source_silent"]) test(`600 gaps in a stream are two lines, with its real and declared rates (${reason})`, async () => {
  await amend(/\/snapshot\?/, (picture) => {
    const at = (seconds) => new Date(Date.parse(hot.time) + seconds * 1000).toISOString().replace("Z", "000000Z");
    const kind = picture.kinds.find((k) => k.id === (hot.kind ?? 0));
    picture.missing = Array.from({ length: 600 }, (_, i) => ({
      stream: picture.trigger.inputs[0], count: 1, name: kind.name, after: at(i / 100), through: at((i + 1) / 100),
      reason, detail: `The sensor's sequence numbers jump from ${3 * i} to ${3 * i + 3}.`,
    }));
  });
  await amend(/\/alerts\/\w+\/catalog/, (catalog) => catalog.farms[0].turbines.forEach((turbine) => (turbine.hz = 300)));
  await page.goto(`${site.hq}/alerts/${hot.id}`);
  await see(/Gearbox oil temp arrives at \d+ Hz, declared 300\./);
  await page.locator(".reason summary", { hasText: "600 gaps" }).click();
  await see("600 gaps within 0 s to +6 s");
  assert.equal(await page.locator(".status .reason").count(), 2);
  await drawn();
  await page.unrouteAll({ behavior: "ignoreErrors" });
});

test("a record shows the way that its markers took, and an offset beside the times that it moved", async () => {
  const kind = hot.kind ?? 0;
  await amend(/\/snapshot\?/, (picture) => {
    const { window: span, provenance } = picture;
    const markers = [{ ...span, by: "f1-edge-2", opened: hot.time, closed: span.through }];
    const positions = [{ first_sensor: 1, count: 1, incarnation: 4294967295, first: "18446744073709551000", last: "18446744073709551599" }];
    provenance.channels = [{ farm: 1, turbine: 2, kind, name: "gearbox oil temp", cause: true, markers, positions, digest: "00c0ffee" }];
    provenance.recomputed_value = 61.5;
    picture.clocks = [{ ...span, farm: 1, turbine: 2, offset_ns: "-8000000000", sensors: [{ kind, first_sensor: 1, count: 1 }] }];
  });
  await page.goto(`${site.hq}/alerts/${hot.id}`);
  await shows(page.locator("#markers"), /Gearbox oil temp Farm 1, turbine 2 Input\s+f1-edge-2\s+0\.000 s\s+\+30\.000 s\s+−30 s to \+30 s\s+18446744073709551000 to 18446744073709551599 \(windsnap's numbers\)/);
  await shows(page.locator("#provenance"), /give 61\.5 °C at the alert's time.*Farm 1, turbine 2: shifted by −8 s \(gearbox oil temp\)/s);
  await shows(page.locator(".status"), /An offset was added to the times of turbine 2/);
  const shifted = await page.locator(".plot", { hasText: "Times shifted by −8 s" }).locator("h3").allTextContents();
  assert.deepEqual(shifted.map((title) => title.split(" °C")[0]), ["Raw input", "Gearbox oil temp"]);
  await page.unrouteAll({ behavior: "ignoreErrors" });
});

test("with the link down, no change looks delivered until it is", async () => {
  await page.goto(site.hq);
  await site.command("link-down 1");
  await see("Active when last heard");
  await bob.goto(`${site.hq}/rules/new`);
  await write("read gearbox oil temp | alert if above 30", bob);
  await see("The limit was not tested on farm 1", bob);
  await press("Try on the last hour", bob);
  await see("It could not be tried on farm 1.", bob);
  await press("Acknowledge", row("odd"));
  await shows(row("odd"), /Farm not yet told/);
  await site.api("POST", "/shelves", { farm: 1, turbine: 1, reason: "crew at work", until: new Date(Date.now() + 3_600_000) });
  await see("Still rings on farm 1");
  await page.goto(`${site.hq}/alerts?turbine=99`);
  await see("That is no all-clear for farm 1");

  await site.api("PATCH", "/rules/1", { text: "read gearbox oil temp | alert if above 96" });
  await site.api("DELETE", "/rules/2");
  for (const [path, words] of [["/rules/1", "Version 2 not yet on farm 1"], ["/rules/2", "Still running on farm 1"]]) {
    for (const address of [path, "/rules"]) {
      await page.goto(site.hq + address);
      await see(words);
    }
  }
  const farm = await newPage();
  await signIn(farm, `${site.farm}/fleet`, "vic");
  await see("As last heard", farm);
  await farm.close();
  await bob.goto(`${site.hq}/fleet`);
  await shows(bob.locator(".figures"), /to be watching\s+0 of 1.*known live\s+0 of 3/s);

  await site.command("link-up 1");
  await soon(async () => assert.doesNotMatch(await page.locator("main").innerText(), /not yet on|Still running|no link/));
  await page.goto(site.hq);
  await page.locator("#shelves").waitFor();
  await soon(async () => assert.doesNotMatch(await page.locator("main").innerText(), /Still rings|not yet told|last heard/));
});

test("a farm that has lost most of its machines never says that alerts ring", async () => {
  const farm = await newPage();
  await signIn(farm, `${site.farm}/alerts?turbine=99`, "vic");
  await see("No active alert matches.", farm);
  await site.command("pause f1-edge-2");
  await site.command("pause f1-edge-3");
  await see("That is no all-clear for farm 1", farm);
  await see("This list may lack alerts.", farm);
  assert.doesNotMatch(await banner(farm).innerText(), /still ring/);
  await farm.getByRole("link", { name: "Fleet", exact: true }).click();
  const fleet = () => apiOf(site.farm, site.token)("GET", "/fleet"), { now } = await fleet();
  await until("the last edge to get through by itself", async () => (await fleet()).farms.some((f) => f.last_contact > now && !f.edges.some((m) => m.leader)));
  await farm.reload();
  await shows(farm.locator(".figures"), /Links known up\s+0 of 1.*known live\s+1 of 3/s);
  await shows(farm.locator("#farms tr", { hasText: "Farm 1" }).first(), /Not known with no leader.*Not known$/s);
  await farm.goBack();
  await banner().waitFor();
  assert.doesNotMatch(await banner().innerText(), /ring on site/);
  await site.mend();
  await see("No active alert matches.", farm);
  await banner().waitFor({ state: "detached" });
  await farm.close();
});

test("a farm that hears no sensor does not look healthy", async () => {
  await site.command("kill f1-sim-1");
  await shows(banner(), /sensor/);
  await shows(bob.locator(".figures"), /to be watching\s+0 of 1/);
});
