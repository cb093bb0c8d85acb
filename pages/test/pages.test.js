// One shift's work, in Chromium against a real cluster. Each test goes on from the one before.
// A page draws a moment after it is acted on, so a check of what it should come to show waits, with see, shows or soon.
import assert from "node:assert/strict";
import { readFileSync } from "node:fs";
import { after, afterEach, before, test as nodeTest } from "node:test";
import { setTimeout as sleep } from "node:timers/promises";
import { launchBrowser, newTab, until, up, within } from "./site.js";

const password = "correct horse battery";
const name = "=1+1 <img src=x> <b>hot</b>";
const message = "=SUM(A1) <script>document.title='run'</script> & <i>call</i>";
const hotRule = `read gearbox temps | group by turbine | rolling mean 2s | alert if above 95 | clear manually | snapshot gearbox from neighbours | message "${message}"`;

const patienceMs = 90_000;
const limit = { timeout: 240_000 };
const test = (title, body) => nodeTest(title, limit, body);

let site, browser, page, hot, fullHistory;
const faults = [];

async function newPage() {
  const context = await browser.newContext({ viewport: { width: 1440, height: 900 }, permissions: ["clipboard-read", "clipboard-write"] });
  context.setDefaultTimeout(patienceMs);
  context.on("weberror", (e) => faults.push(e.error().stack));
  context.on("console", (m) => /Content Security Policy/i.test(m.text()) && faults.push(m.text()));
  context.on("request", (r) => [site.hq, site.farm].includes(new URL(r.url()).origin) || faults.push(`asked for ${r.url()}`));
  return newTab(context);
}

async function signIn(on, url, who) {
  await on.goto(url);
  await on.getByLabel("Name").fill(who);
  await on.getByLabel("Password").fill(password);
  await on.getByRole("button", { name: "Sign in" }).click();
  await on.locator("nav").waitFor();
}

/** Waits until check's assertions hold, or fails as they last did. */
async function soon(check) {
  for (const end = Date.now() + patienceMs; ; await sleep(100)) {
    try {
      return await check();
    } catch (error) {
      if (!(error instanceof assert.AssertionError) || Date.now() > end) throw error;
    }
  }
}

const shows = (element, text) => soon(async () => (text instanceof RegExp ? assert.match : assert.equal)(await element.innerText(), text));
const rows = (count) => soon(async () => assert.equal(await page.locator(".alert-row").count(), count));
const cannotStart = () => page.getByRole("button", { name: "Start rule", disabled: true }).waitFor();
const see = (text, on = page) => on.getByText(text).first().waitFor();
const press = (label, on = page) => on.getByRole("button", { name: label, exact: typeof label === "string" }).first().click();
const editor = () => page.getByRole("textbox", { name: "Rule", exact: true });
async function write(rule) {
  await editor().press("ControlOrMeta+a");
  await editor().press("Backspace");
  await page.keyboard.insertText(rule);
}
const alerts = async (search) => (await site.api("GET", `/alerts?${search}`)).alerts;
const drawn = (on = page) => on.waitForFunction(() => document.querySelector(".plot canvas") && !document.querySelector(".plot[aria-busy=true]"));
const watching = (id) => until("the farm to run the rule", async () => (await site.api("GET", `/rules/${id}`)).coverage.summary === "watching 3 of 3 turbines");

before(async () => {
  browser = await launchBrowser();
  site = await up({ fleet: "turbines = 3\n" });
  await site.api("POST", "/users", { name: "ann", role: "operator", password });
  await site.api("POST", "/users", { name: "vic", role: "viewer", password });
  page = await newPage();
  // Until the turbines have sent a whole window and its lead-up, every snapshot is partial.
  fullHistory = sleep(37_000);
}, { timeout: 600_000 }); // It builds the program.

after(async () => {
  try {
    await site?.stop();
  } finally {
    await browser?.close();
  }
}, limit);

afterEach(async () => {
  await site.mend();
  assert.deepEqual(faults.splice(0), []);
  const markup = page.locator("main :is(img, script), main b:text-is('hot'), main i:text-is('call')");
  assert.equal(await within(30, "the page to answer", markup.count()), 0, "a person's text became markup");
}, limit);

test("a wrong password is refused, and the right one opens the page that was asked for", async () => {
  await page.goto(`${site.hq}/rules`);
  await page.getByLabel("Name").fill("ann");
  await page.getByLabel("Password").fill("not the password");
  await press("Sign in");
  await page.getByRole("alert").waitFor();
  await signIn(page, `${site.hq}/rules`, "ann");
  await see("There are no rules yet");
});

test("the editor suggests names, marks a slip, fixes it, and asks about an unlikely limit", async () => {
  await page.getByRole("link", { name: "New rule" }).click();
  await editor().pressSequentially("read rotor sp");
  // The list for an earlier keystroke stays in sight, and ignores clicks, until the next has come.
  await page.locator(".cm-tooltip-autocomplete:not(.cm-tooltip-autocomplete-disabled)").getByRole("option", { name: /rotor speed/ }).click();
  await shows(editor(), "read rotor speed");

  await write("# 🌬 °C\nread gerbox temps | alert if above 95");
  await see("No sensor is called 'gerbox temps'");
  await shows(page.locator(".spot"), "gerbox temps");
  await cannotStart();
  await press("Use this");
  await see("21 sensors in all");

  await write("read gearbox temps | alert if above 950");
  await see("Did you mean 95°C?");
  await cannotStart();
  await page.getByLabel("Yes, I mean it").check();
  await page.getByRole("button", { name: "Start rule" }).click({ trial: true });
});

test("a rule goes on trial, starts, changes, and is changed back", async () => {
  await write(hotRule);
  await page.getByLabel("Name").fill(name);
  await press("Start as a trial");
  await see("on trial, would have raised 0 alerts");
  await press("Start rule");
  await see("Version 2");
  await write(hotRule.replace("95", "99"));
  await press("Save changes");
  await see("Version 3");
  await press("Undo last change");
  await see("Version 4");
  await shows(editor(), hotRule);
  await shows(page.locator("h1"), `Rules / ${name}`);

  await watching(1);
  await page.getByLabel("Turbine").fill("2");
  await press("Show each step now");
  await see("not met");
});

test("an edit never overwrites someone else's", async () => {
  await write(hotRule.replace("95", "98"));
  await site.api("PATCH", "/rules/1", { text: `${hotRule} # checked` });
  await see("Version 5");
  await press("Save changes");
  await see("now at version 5, not 4");
});

test("alerts arrive live, a flood is one row, and another alert keeps its own", async () => {
  const dip = await site.api("POST", "/rules", { name: "dip", text: "read converter module voltages | critical if below 620 V | clear manually | snapshot only power", confirm: true });
  await Promise.all([watching(1), watching(dip.id), fullHistory]);
  await page.getByRole("link", { name: "Alerts", exact: true }).click();
  await see("No active alerts.");
  await press("Sound off");
  await page.evaluate(() => (OscillatorNode.prototype.stop = () => (window.rang = true)));
  await site.command("grid-fault 1");
  await site.command("overheat 1 2");
  await see("Flood of 192 alerts: dip");
  await see(message);
  await rows(2);
  await page.waitForFunction(() => window.rang);
  [hot] = await alerts("rule=1");
});

test("a dialog outlasts its row's clearing, and a flood is acknowledged at once", async () => {
  const row = page.locator(".alert-row", { hasText: "Flood" });
  await press("Details", row);
  await press("Acknowledge…", row);
  await page.getByLabel("Note").fill(name);
  await site.api("POST", "/alerts/clear", { alerts: (await alerts("rule=2&limit=1000")).map((a) => a.id) });
  await see("All cleared");
  await press("Acknowledge", page.getByRole("dialog"));
  await see("Seen by ann");
  await soon(async () => assert.deepEqual((await alerts("acked=false")).map((a) => a.id), [hot.id]));

  await press("Details", row);
  await press("Verdict…", row);
  await page.getByRole("dialog").getByText("Test", { exact: true }).click();
  await press("Save verdict");
  await see("Test by ann");
});

test("a search narrows the list, and survives a reload", async () => {
  await page.getByLabel("Severity").selectOption("Critical");
  await page.getByLabel("Turbine").fill("3");
  await page.reload();
  await see("Flood of 64 alerts");
  await rows(1);
  const [sheet] = await Promise.all([page.waitForEvent("download"), page.getByRole("link", { name: "CSV" }).click()]);
  assert.equal(readFileSync(await sheet.path(), "utf8").trim().split("\n").length, 1 + 64);
  await page.getByLabel("To (UTC)").fill("2001-01-01T00:00");
  await page.getByLabel("To (UTC)").blur();
  await see("No other alert matches.");
  await page.getByRole("link", { name: "Reset" }).click();
});

test("a snapshot fills in until it is complete, and its plots agree with its samples", async () => {
  await page.getByRole("link", { name }).click();
  await page.locator(".status strong", { hasText: "Complete" }).waitFor();
  await drawn();
  await shows(page.locator("h1"), /^Farm 1, turbine 2: .* \(limit 95\)$/);
  await soon(async () => assert.equal(Number(await page.locator(".legend .strong b").innerText()), Number(hot.value.toPrecision(6))));
  await see("matches the farm's checksum");
});

test("plots share a cursor and a zoom, and a link keeps the zoom", async () => {
  await page.locator(".plots").evaluate((plots) => plots.scrollIntoView());
  const { x, y, width } = await page.locator(".plot .u-over").first().boundingBox();
  await page.mouse.move(x + width / 4, y + 50);
  await page.mouse.down();
  await page.mouse.move(x + width / 2, y + 50, { steps: 4 });
  await page.mouse.up();
  await page.waitForURL(/from=/);
  await drawn();
  await soon(async () => {
    const cursors = await page.locator(".plot .u-cursor-x").evaluateAll((all) => all.map((c) => c.style.transform));
    assert.ok(cursors.length > 10 && new Set(cursors).size === 1, String(cursors));
  });
  await press("Copy link");
  await see("Link copied");
  await page.goto(await page.evaluate(() => navigator.clipboard.readText()));
  await shows(page.locator(".readout"), /^−1(5|4\.9|5\.0)\d* s to [−+]?0/);
});

test("the picker finds a tag, gives its figures and overlays neighbours", async () => {
  await page.locator("#streams").scrollIntoViewIfNeeded();
  await page.getByLabel("Find a stream").fill("gear_oil");
  const row = page.locator(".picker tbody");
  await press("Neighbours", row);
  await shows(row, /Gearbox oil temp.*°C.*Hz\s+[\d.]+\s+11[45][\d.]*\s+[\d,]+/s);
  await page.locator(".legend", { hasText: /T2.*T1/s }).waitFor();
});

test("a verdict, a shelf and a clearing are kept, and exports download", async () => {
  await page.getByText("Real fault").click();
  await page.getByLabel("Note").fill(message);
  await press("Save verdict");
  await see("Saved by ann");
  await page.reload();
  await soon(async () => assert.equal(await page.getByLabel("Note").inputValue(), message));

  for (const format of ["Excel", "Parquet"]) {
    const [download] = await Promise.all([page.waitForEvent("download"), page.getByRole("link", { name: format, exact: true }).click()]);
    assert.ok(readFileSync(await download.path()).includes("manifest.json"));
  }

  await press("Clear…");
  await press("Clear", page.getByRole("dialog"));
  await see("Cleared by ann");
  await press("Shelve…");
  await page.getByLabel("Reason").fill(name);
  await press("Shelve", page.getByRole("dialog"));
  await page.getByRole("link", { name: "Alerts", exact: true }).click();
  await page.locator("#shelves").getByText(name).nth(1).waitFor();
  await press("End now");
  await page.locator("#shelves").waitFor({ state: "detached" });
});

test("a storm opens as an overview, on its first alert", async () => {
  const first = (await alerts("rule=2&limit=1000")).at(-1);
  await page.goto(`${site.hq}/snapshots/${first.snapshot}`);
  await page.getByRole("img", { name: "Alerts by turbine and time" }).waitFor();
  await page.waitForURL((url) => url.href.endsWith(first.id));
  await shows(page.locator(".lead"), new RegExp(`^19\\d alerts on 3 turbines.*The first was ${first.sensor_name} on turbine ${first.turbine} `));
  await press("List them");
  await see("Tied");
});

test("with the link down the farm's pages work, and headquarters shows the alert as late", async () => {
  await page.goto(site.hq);
  await site.command("link-down 1");
  await see("No link to farm 1");
  const farm = await newPage();
  await signIn(farm, site.farm, "vic");
  await see("No link to headquarters", farm);
  await site.command("overheat 1 3");
  const overheated = Date.now();
  await farm.getByRole("link", { name: "Farm 1, turbine 3" }).click();
  await see("Waiting for the link", farm);
  await drawn(farm);
  await until("a value at the alert", async () => Number(await farm.locator(".legend .strong b").innerText()) > 95);
  await site.command("kill f1-sim-1");
  await see("The farm got nothing from the source.", farm);
  assert.equal(await farm.getByRole("button", { name: /Acknowledge|Shelve/ }).count(), 0, "a viewer is offered changes");
  await farm.getByRole("link", { name: "Fleet", exact: true }).click();
  await see("0 of 1", farm);
  await farm.goto(`${site.farm}/rules/1`);
  await see("Rules are changed at headquarters.", farm);
  await farm.close();

  await until("the alert to be old", () => Date.now() - overheated > 25_000);
  await site.command("link-up 1");
  await see(/Arrived .* late/);
});

test("a partial snapshot says what is missing and why, and shows no value in the gap", async () => {
  await page.goto(site.hq);
  await page.getByRole("link", { name: "Farm 1, turbine 3" }).click();
  await page.locator(".status strong", { hasText: "Partial" }).waitFor();
  const reason = page.locator(".reason", { hasText: "The farm got nothing from the source." }).first();
  await reason.locator("summary").click();
  await shows(reason, /gearbox oil temp\s+Farm 1, turbines? [\d–, ]+\s+\+[\d.]+ s to \+30 s/);
  await drawn();
  const plot = page.locator(".plot .u-over").first();
  await plot.hover({ position: { x: (await plot.boundingBox()).width - 5, y: 50 } });
  await soon(async () => assert.deepEqual(new Set(await page.locator(".legend b").allInnerTexts()), new Set(["–"])));
  await see("This snapshot is not complete, and the manifest says so.");
});

test("a machine that is down, and a dead connection, can't be missed", async () => {
  await page.goto(site.hq);
  await site.command("pause f1-edge-3");
  await see("f1-edge-3 is down.");
  await site.command("resume f1-edge-3");
  const tabs = [page];
  for (const path of [`/alerts/${hot.id}`, "/rules", "/rules/1", "/fleet"]) {
    const tab = await newTab(page.context());
    await tab.goto(site.hq + path);
    await tab.locator("h1").waitFor();
    tabs.push(tab);
  }
  await site.command("pause hq-1");
  for (const tab of tabs) {
    await see("No connection to hq-1", tab);
    await soon(async () => assert.match(await tab.title(), /^Not live/));
  }
  await site.command("resume hq-1");
  for (const tab of tabs) {
    await tab.locator(".stale").first().waitFor({ state: "detached" });
    await soon(async () => assert.doesNotMatch(await tab.title(), /^Not live/));
    if (tab !== page) await tab.close();
  }
});

test("a removed rule can be brought back, and signing out ends the session", async () => {
  await page.goto(`${site.hq}/rules/2`);
  await press("Remove…");
  await press("Remove", page.getByRole("dialog"));
  await page.locator(".card", { hasText: "Removed" }).getByRole("link", { name: "dip" }).click();
  await press("Bring it back");
  await see("Running");
  await press("Sign out");
  await page.getByLabel("Password").waitFor();
  assert.equal((await page.request.get(`${site.hq}/api/v1/node`)).status(), 401);
});
