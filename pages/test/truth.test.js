// A page shows no part as the whole and no zero that it can't know, and does what its dialog showed. Two farms.
import assert from "node:assert/strict";
import { alerts, amend, drawn, editor, newPage, openSensors, page, press, see, setUp, shows, signIn, site, soon, test, watching, write } from "./shift.js";
import { apiOf, newTab, until } from "./site.js";

setUp("farms = 2\nturbines = 2\n");

const dialog = (on = page) => on.getByRole("dialog");
const row = (text, on = page) => on.locator(".alert-row", { hasText: text });
const active = (on = page) => on.locator(".card", { has: on.getByRole("heading", { name: "Active", exact: true }) });

let hot;

/** A cleared alert like the real one, so many seconds before it. */
function madeUp(secondsAgo, n, more) {
  const time = new Date(Date.parse(hot.time) - 1000 * secondsAgo).toISOString().replace("Z", "000000Z");
  return { ...hot, id: `a${String(n).padStart(16, "0")}`, time, raised: time, received: time, active: false, cleared: time, ...more };
}

/** Opens a tab whose searches find the given alerts, and whose feed says what tell gives it. */
async function tabWith(all, address = "/alerts") {
  const tab = await newPage();
  await tab.addInitScript(() => {
    window.EventSource = class {
      static CLOSED = 2;
      constructor() {
        window.tell = (events) => this.onmessage({ data: JSON.stringify({ events }) });
        this.beat = setInterval(() => window.tell([]), 100);
      }
      close() {
        clearInterval(this.beat);
      }
    };
  });
  await tab.route(/\/api\/v1\/alerts\?/, (route) => {
    const asked = new URL(route.request().url()).searchParams;
    const found = all.filter((a) => a.active || !asked.has("active")).sort((a, b) => b.time.localeCompare(a.time));
    const from = Number(asked.get("page")), to = from + Number(asked.get("limit"));
    return route.fulfill({ json: { alerts: found.slice(from, to), next: to < found.length ? String(to) : undefined } });
  });
  await signIn(tab, site.hq + address, "ann");
  return tab;
}

const lone = (count, apart, from = 0) => Array.from({ length: count }, (_, i) => madeUp(from + i * apart, 1e6 + from + i, { rule: 100 + i, rule_name: "lone" }));
/** Two rules' floods in one snapshot, which turbine 1 begins. */
const flood = (count, secondsAgo) => Array.from({ length: count }, (_, i) => madeUp(secondsAgo - i / 1000, i, { turbine: i ? 2 : 1, rule: i % 30 ? 8 : 9, rule_name: "dip" }));

test("a typed address finds what the API finds, and a farm gives no all-clear for another", async () => {
  await watching((await site.api("POST", "/rules", { name: "hot", text: "read gearbox oil temp | alert if above 95 | clear manually" })).id);
  await site.command("overheat 2 1");
  hot = await until("the alert", async () => (await alerts("")).find((a) => a.snapshot));
  await signIn(page, `${site.hq}/alerts?farm=2&since=2020-01-07T09:00:00+05:30&severity=Alert&active=TRUE`, "ann");
  await shows(active(), /Farm 2, turbine 1/);
  const farm = await newPage();
  await signIn(farm, `${site.farm}/alerts?farm=2`, "vic");
  await shows(active(farm), /knows nothing of farm 2's alerts/);
  await farm.close();
});

test("an alert says since when it was silent, and that its end is unsure", async () => {
  const quiet = madeUp(10, 1e6, { rule: 100, rule_name: "quiet", silent_since: "2020-01-07T09:00:05.000000000Z" });
  const unsure = madeUp(100, 2e6, { rule: 101, rule_name: "doubtful", end_unsure: true });
  const tab = await tabWith([quiet, unsure, ...flood(40, 300).map((a, i) => ({ ...a, rule: 8, end_unsure: i < 3 }))]);
  await shows(row("quiet", tab), /Silent from .*09:00:05.* UTC/);
  await shows(row("doubtful", tab), /it may be active again/);
  await shows(row("Flood", tab), /3 may not be over/);
  assert.doesNotMatch(await row("quiet", tab).innerText(), /not be over/);
  await tab.close();
});

test("a flood that goes on past the first page is shown whole", async () => {
  const tab = await tabWith([...lone(55, 1), ...flood(402, 300)]);
  await shows(row("Flood", tab), /Flood of 402 alerts.*irst: turbine 1.*Acknowledge 402/s);
  assert.equal(await row("dip", tab).count(), 1);
  await tab.close();
});

test("the end of a flood beyond a screenful waits for the rest of it", async () => {
  const tab = await tabWith([...lone(195, 10), ...flood(402, 3000)]);
  await see("Load older alerts", tab);
  assert.equal(await row("dip", tab).count(), 0);
  await press("Load older alerts", tab);
  await shows(row("dip", tab), /Flood of 402 alerts/);
  await tab.close();
});

test("part of a flood says that it is", async () => {
  const seen = { active: true, cleared: undefined, ack: { by: "bob", at: hot.time } };
  const old = await tabWith([...lone(300, 10), ...flood(402, 9000).map((a, i) => (i > 380 ? { ...a, ...seen } : a))]);
  await shows(row("Flood", old), /Flood of at least 20 alerts.*irst of these.*These were seen by bob/s);
  await old.close();
  const narrowed = await tabWith(flood(402, 300), "/alerts?turbine=2");
  await shows(row("Flood", narrowed), /Flood of 401 matching alerts.*irst of these/s);
  await narrowed.close();
});

test("a flood is not led by a withdrawn alert", async () => {
  const [first, ...rest] = flood(14, 300).map((a) => ({ ...a, rule: 8, severity: "warn" }));
  const tab = await tabWith([{ ...first, standing: "withdrawn", severity: "critical" }, ...rest]);
  await shows(row("Flood", tab), /warn.*Farm 2, turbine 2.*irst: turbine 2.*1 withdrawn/is);
  await tab.close();
});

test("a new fault rings and shows as itself, however soon after a flood", async () => {
  const wave = (secondsAgo, turbine, sensors) => Array.from({ length: sensors }, (_, i) => madeUp(secondsAgo, 1000 * secondsAgo + i, { turbine, sensor: i + 1 }));
  const chatter = (from, to) => Array.from({ length: from - to }, (_, i) => madeUp(from - i, 500 + from - i, { turbine: 3, sensor: 99 }));
  const tab = await tabWith([...chatter(400, 300), ...wave(303, 1, 6), ...wave(300, 1, 6)]);
  await shows(row("Flood of 12 alerts", tab), /Farm 2, turbine 1/);
  await press("Sound off", tab);
  await tab.evaluate(() => {
    window.rings = 0;
    OscillatorNode.prototype.stop = () => window.rings++;
  });
  const tell = (some) => tab.evaluate((all) => window.tell(all.map((alert) => ({ type: "raised", alert }))), some);
  await tell([...chatter(300, 255), madeUp(255, 7, { turbine: 2, value: 123 })]);
  await shows(row("Farm 2, turbine 2", tab), /123 °C/);
  await tab.waitForFunction(() => window.rings === 1);
  await tell(wave(240, 1, 20));
  await see("Flood of 20 alerts", tab);
  await tab.waitForFunction(() => window.rings === 2);
  await tell([230, 200, 170].map((ago) => madeUp(ago, ago, { turbine: 3, sensor: 99 })));
  await see("Flood of 148 alerts", tab);
  assert.equal(await tab.locator(".alert-row").count(), 4);
  await tab.close();
});

test("Back returns to the same place in a list, with its search and order", async () => {
  const tab = await tabWith(lone(45, 10));
  const link = row("lone", tab).nth(40).getByRole("link", { name: "lone" }), place = () => tab.evaluate(() => scrollY);
  await link.scrollIntoViewIfNeeded();
  await link.click();
  await tab.locator(".alert-row").first().waitFor({ state: "detached" });
  // The list takes longer to load than a browser would wait by itself.
  await tab.route(/\/api\/v1\/alerts\?/, (route) => setTimeout(() => route.fallback(), 500));
  await tab.goBack();
  await soon(async () => assert.ok((await place()) > 900));

  await tab.getByRole("link", { name: "Rules", exact: true }).click();
  await tab.getByLabel("Find a rule").fill("oil");
  await tab.getByLabel("Order").selectOption("Noisiest first");
  const order = await tab.getByLabel("Order").inputValue();
  await tab.getByRole("link", { name: "hot", exact: true }).click();
  await editor(tab).waitFor();
  await tab.goBack();
  assert.deepEqual([await tab.getByLabel("Find a rule").inputValue(), await tab.getByLabel("Order").inputValue()], ["oil", order]);
  await tab.close();
});

test("an opened row stays open as it clears", async () => {
  const ended = madeUp(100, 1), tab = await tabWith([{ ...ended, active: true, cleared: undefined }]);
  await press("Details", row("hot", tab));
  await tab.evaluate((alert) => window.tell([{ type: "cleared", alert }]), ended);
  await shows(row("hot", tab), /Cleared after.*Open the rule/s);
  await tab.close();
});

test("a farm's alert is no turbine", async () => {
  const tab = await tabWith([hot, madeUp(1, 1, { turbine: 2 }), madeUp(1, 2, { turbine: undefined })], `/alerts/${hot.id}`);
  await shows(tab.locator(".lead", { hasText: "3 alerts" }), /^3 alerts on 2 turbines in/);
  await tab.close();
});

test("a withdrawn alert does not look like news", async () => {
  const tab = await tabWith([madeUp(100, 1, { standing: "withdrawn", value: 123 })]);
  await shows(row("hot", tab).locator("s"), "123 °C");
  assert.equal(await tab.locator(".alert-row.new").count(), 0);
  await tab.close();
});

test("each plot of a trigger has its own unit, and not the alert's", async () => {
  await page.goto(`${site.hq}/alerts`);
  await amend(/\/snapshot(\?|$)/, (picture) => {
    const [input] = picture.trigger.inputs, power = picture.kinds.find((k) => k.name === "power");
    const stream = input.replace("farm", "step1.farm");
    picture.alert.unit = "s";
    picture.derived = [{ stream, text: "rolling mean 5s", unit: "°C" }];
    Object.assign(picture.trigger, { tested: [stream], inputs: [input, input.replace(/kind\d+/, `kind${power.id}`)] });
  });
  await page.goto(`${site.hq}/alerts/${hot.id}`);
  await shows(page.getByRole("region", { name: "Plots", exact: true }), /Tested value\s+°C.*Raw input\s+°C.*Raw input\s+kW/s);
  await page.unrouteAll({ behavior: "ignoreErrors" });
});

test("an alert whose end is taken back is active again on an open page", async () => {
  const ended = madeUp(100, 1);
  const tab = await tabWith([ended]);
  await shows(row("hot", tab), /Cleared after/);
  await tab.evaluate((alert) => window.tell([{ type: "updated", alert }]), { ...ended, active: true, cleared: undefined });
  await shows(active(tab), /1 alert.*hot.*Active/s);
  await tab.close();
});

test("a snapshot by hand has the window that its dialog showed", async () => {
  await page.goto(`${site.hq}/snapshots`);
  await press("Take a snapshot");
  await page.getByLabel("Sensors").fill("power");
  const answered = page.waitForResponse((r) => r.request().postData()?.includes('"after_s":0'));
  await page.getByLabel("Seconds after").fill("0");
  const shown = await (await answered).json();
  await page.getByLabel("Note").fill("a knock");
  await press("Take it");
  await page.waitForURL(/alerts\/a/);
  assert.deepEqual((await alerts("by_hand=true"))[0].by_hand.window, shown.window);
});

test("the same note twice is two notes", async () => {
  await site.api("POST", "/alerts/ack", { alerts: [hot.id] });
  await page.goto(`${site.hq}/alerts/${hot.id}`);
  for (const _ of [1, 2]) {
    await press("Add a note…");
    await dialog().getByLabel("Note").fill("called the crew");
    await press("Add note");
    await dialog().waitFor({ state: "detached" });
  }
  await until("the farm to have both", async () => !(await site.api("GET", `/alerts/${hot.id}`)).waits_for_farm);
  await shows(page.locator(".notes"), /called the crew\n.*called the crew$/);
});

test("a note stays its writer's when someone else changes the verdict", async () => {
  await site.api("PATCH", "/alerts/review", { alerts: [hot.id], verdict: "test", note: "a bearing" });
  await see("Saved by setup");
  await page.getByText("Real fault").click();
  await press("Save verdict");
  await see("The note is by setup");
  await page.goto(`${site.hq}/alerts`);
  await press("Details", row("hot"));
  await shows(row("hot"), /Real fault by ann, with a note by setup: a bearing/);
  await page.goto(`${site.hq}/alerts/${hot.id}`);
});

test("a copied link is of the view, after a link to the same page and after Back", async () => {
  const copied = async () => {
    await press(/Copy link|Link copied/);
    return new URL(await page.evaluate(() => navigator.clipboard.readText())).search;
  };
  await drawn();
  await press("Remove Wind speed");
  await press("±5 s");
  await page.getByRole("link", { name: "Export", exact: true }).click();
  await press("±1 s");
  await page.goBack();
  await soon(async () => assert.match(await copied(), /from=-1&to=1/));
  const view = new URLSearchParams(await copied());
  await page.locator(`a[href="/alerts/${hot.id}"]`).first().click();
  await soon(async () => assert.deepEqual(Object.fromEntries(new URLSearchParams(await copied())), Object.fromEntries(view)));
  assert.ok(view.has("plots"));
});

test("two tabs keep a draft each", async () => {
  const texts = [1, 2].map((limit) => `read power | alert if below ${limit} kW`);
  await page.goto(`${site.hq}/rules/new`);
  await write(texts[0]);
  await see("Not saved");
  const second = await newTab(page.context());
  await second.goto(page.url());
  await shows(editor(second), texts[0]);
  await write(texts[1], second);
  const kept = () => second.evaluate(() => Object.values(localStorage).map((draft) => JSON.parse(draft).text).sort());
  await soon(async () => assert.deepEqual(await kept(), texts));
  for (const [i, tab] of [page, second].entries()) {
    await tab.reload();
    await shows(editor(tab), texts[i]);
  }
  await second.close();
  for (const text of texts) {
    await page.goto(`${site.hq}/rules`);
    await page.locator("#drafts tr", { hasText: text }).getByRole("link").click();
    await shows(editor(), text);
    await press("Discard it");
  }
  await page.goto(`${site.hq}/rules`);
});

test("a rule tried on the past tells of a fault that was there before", async () => {
  await page.goto(`${site.hq}/rules/new`);
  await amend("**/rules/try", ({ places }) => Object.assign(places[1], { already_active: 1 }));
  await write("read gearbox oil temp | alert if above 95");
  await press("Try on the last hour");
  await see("1 alert would have been active already when the span began");
  await page.unrouteAll({ behavior: "wait" });
});

test("a rule whose name has been reused comes back under another", async () => {
  const { id } = await site.api("POST", "/rules", { name: "twice", text: "read nacelle temp | alert if above 70", confirm: true });
  await site.api("DELETE", `/rules/${id}`);
  await site.api("POST", "/rules", { name: "twice", text: "read nacelle temp | alert if above 71", confirm: true });
  await page.goto(`${site.hq}/rules/${id}`);
  await press("Bring it back…");
  await press("Bring back", dialog());
  await see("choose another name");
  await dialog().getByLabel("It will be named").fill("once");
  await press("Bring back", dialog());
  await shows(page.locator("h1"), "Rules / once");
});

test("Sensors says when its count is of, and when that is long ago", async () => {
  await openSensors();
  await see(/sensors had a problem at [\d:]+ UTC/);
  await see("old: press Show now");
  await page.getByLabel("Find a sensor").fill("gearbox oil temp");
  await Promise.all([page.waitForResponse(/turbines\/1\/sensors/), press("Show now")]);
  await shows(page.locator(".sensors tbody"), /^gearbox oil temp[^\n]*(\n[A-Z][^\n]*)*\s*$/);
});

test("Fleet shows no empty backlog, and no broken link, that it can't know", async () => {
  await page.goto(`${site.hq}/fleet`);
  // The one that is left has restarted, so it can't be the leader.
  for (const n of [1, 2, 3]) await site.command(`kill f1-edge-${n}`);
  await site.command("restart f1-edge-1");
  await until("the edge to answer", () => apiOf(site.farm, site.token)("GET", "/fleet").then((fleet) => fleet.farms[0]?.edges.length, () => false));
  const farm = await newPage();
  await amend(/api\/v1\/fleet$/, (fleet) => fleet.farms?.forEach((f) => (f.last_contact = fleet.now)), farm);
  await signIn(farm, `${site.farm}/fleet`, "vic");
  const rowOfFarm = (on) => on.locator("#farms tr", { hasText: "Farm 1" }).first();
  await shows(rowOfFarm(page), /No contact/);
  await shows(rowOfFarm(farm), /Not known with no leader/);
  await see("The link to headquarters may be up", farm);
  assert.doesNotMatch(await farm.locator("#outages").innerText(), /No link/);
  for (const on of [page, farm]) {
    await shows(on.locator(".figures"), /Waiting to be sent\s+(Not known|At least [1-9])/);
    assert.doesNotMatch(await rowOfFarm(on).innerText(), /none|Down|never heard/);
  }
  await farm.unrouteAll({ behavior: "ignoreErrors" });
  await page.goto(`${site.hq}/sensors?farm=1&turbine=1`);
  await see("either its link is down, or half or more of its edge machines are");
});
