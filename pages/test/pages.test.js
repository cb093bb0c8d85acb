// One shift's work, in Chromium against a real cluster.
import assert from "node:assert/strict";
import { readFileSync } from "node:fs";
import { alerts, cannotStart, drawn, editor, fullHistory, newPage, page, press, rows, see, setUp, shows, signIn, site, soon, test, watching, write } from "./shift.js";
import { newTab, until } from "./site.js";

const name = "=1+1 <img src=x> <b>hot</b>";
const message = "=SUM(A1) <script>document.title='run'</script> & <i>call</i>";
const hotRule = `read gearbox temps | group by turbine | rolling mean 2s | alert if above 95 | clear manually | snapshot gearbox from neighbours | message "${message}"`;

let hot;

setUp("turbines = 3\n");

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
  await press("Undo last change…");
  await press("Undo", page.getByRole("dialog"));
  await see("Version 4");
  await shows(editor(), hotRule);
  await shows(page.locator("h1"), `Rules / ${name}`);

  await watching(1);
  await page.getByLabel("Turbine").selectOption("2");
  await press("Show each step now");
  await see("not met");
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

  await press("Verdict…", row);
  await page.getByRole("dialog").getByText("Test", { exact: true }).click();
  await press("Save verdict");
  await see("Test by ann");
});

test("a search narrows the list, and survives a reload", async () => {
  await page.getByLabel("Severity").selectOption("Critical");
  await page.getByLabel("Turbine").selectOption("3");
  await page.reload();
  await see("Flood of 64 matching alerts");
  await rows(1);
  const [sheet] = await Promise.all([page.waitForEvent("download"), page.getByRole("link", { name: "CSV" }).click()]);
  assert.equal(readFileSync(await sheet.path(), "utf8").trim().split("\n").length, 1 + 64);
  await page.getByRole("link", { name: "Reset" }).click();
});

test("a search takes a day without a time, and includes all of its last day or minute", async () => {
  await page.getByLabel("To day").fill("2001-01-01");
  await see("No active alert matches.");
  await page.getByLabel("To day").fill(hot.time.slice(0, 10));
  await see(message);
  await page.getByLabel("To time").fill(hot.time.slice(11, 16));
  await page.reload();
  await see(message);
  await page.getByLabel("From day").pressSequentially("01012101");
  await see("No active alert matches.");
  await page.getByRole("link", { name: "Reset" }).click();
  await rows(2);
  assert.deepEqual(await page.locator(".moment input").evaluateAll((boxes) => boxes.map((box) => box.value)), ["", "", "", ""]);
});

test("a snapshot fills in until it is complete, and its plots agree with its samples", async () => {
  await page.getByRole("link", { name }).click();
  await page.locator(".status strong", { hasText: "Complete" }).waitFor();
  await drawn();
  await shows(page.locator("h1"), /^Farm 1, turbine 2: .* \(limit 95\)$/);
  await soon(async () => assert.equal(Number(await page.locator(".legend .strong b").innerText()), Number(hot.value.toPrecision(6))));
  await see("matches the farm's checksum");
});

test("the legend gives the samples at the alert in any zoom, and those at the cursor", async () => {
  const legends = () => page.locator(".legend b").allInnerTexts();
  const address = page.url(), whole = await legends();
  assert.ok(whole.length > 50 && !whole.includes("–"), String(whole));
  for (const zoom of ["from=-25&to=-20", "from=20&to=25", "from=-0.05&to=0.05"]) {
    await page.goto(`${address}?${zoom}`);
    await drawn();
    await soon(async () => assert.deepEqual(await legends(), whole, zoom));
  }

  await page.goto(address);
  await drawn();
  const plot = page.locator(".plot", { hasText: "vibration" }).first();
  await plot.scrollIntoViewIfNeeded();
  const asked = page.waitForRequest(/buckets=1&/);
  await plot.locator(".u-over").hover({ position: { x: 333, y: 20 } });
  const at = Number(new URL((await asked).url()).searchParams.get("from"));
  const { kinds } = await site.api("GET", `/alerts/${hot.id}/snapshot`);
  const title = (await plot.locator("h3").innerText()).toLowerCase(), kind = kinds.find((k) => title.startsWith(k.name));
  const [all] = await site.api("GET", `/alerts/${hot.id}/plot?stream=farm1.turbine2.kind${kind.id}.sensor1&from=${at - 1}&to=${at + 1}&buckets=4000`);
  const sample = all.values[all.times.findLastIndex((t) => t <= at)];
  await shows(plot.locator(".legend:not(.rough) b").first(), String(Number(sample.toPrecision(3))));
  await page.mouse.move(0, 0);
});

test("plots share a cursor and a zoom, and a link keeps the zoom", async () => {
  await page.getByRole("region", { name: "Plots", exact: true }).evaluate((plots) => plots.scrollIntoView());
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

test("a link keeps the chosen plots, and one that names others still opens", async () => {
  await press("Remove Wind speed");
  await drawn();
  const plots = () => page.locator(".plot").evaluateAll((all) => all.map((p) => [...p.querySelectorAll("h3, .legend span")].map((e) => e.textContent).join()));
  await page.locator(".plot", { hasText: "Wind speed" }).waitFor({ state: "detached" });
  const chosen = await plots();
  await press("Copy link");
  await see("Link copied");
  await page.goto(await page.evaluate(() => navigator.clipboard.readText()));
  await soon(async () => assert.deepEqual(await plots(), chosen));

  await page.goto(`${site.hq}/alerts/${hot.id}?plots=1.2.9999.1_9.9.0.1_x_1.2.0.1-77_1.2.0.2`);
  await drawn();
  assert.equal(await page.locator(".plot").count(), 2);
  await page.goto(`${site.hq}/alerts/${hot.id}`);
});

test("every page can be used on a tablet and on a phone", async () => {
  const narrowest = (selector) => page.locator(selector).evaluateAll((all) => Math.min(...all.map((e) => e.getBoundingClientRect().width)));
  const parts = { "/alerts": ".alert-row .what", [`/alerts/${hot.id}`]: ".plot .u-over", "/rules": ".rules .what", "/rules/1": ".editor", "/fleet": ".figures", "/sensors?turbine=1": ".card table" };
  for (const width of [1280, 1024, 768, 360]) {
    await page.setViewportSize({ width, height: 800 });
    for (const [path, selector] of Object.entries(parts)) {
      await page.goto(site.hq + path);
      await page.locator(selector).first().waitFor();
      await soon(async () => {
        assert.ok((await narrowest(selector)) >= 200, `${selector} is too narrow at ${width} px`);
        assert.equal(await page.evaluate(() => document.documentElement.scrollWidth), width, `${path} scrolls sideways`);
      });
    }
  }
  await page.setViewportSize({ width: 1440, height: 900 });
  await page.goto(`${site.hq}/alerts/${hot.id}`);
});

test("the Sensors page gives each sensor's value and real rate", async () => {
  await page.goto(`${site.hq}/fleet`);
  await page.getByTitle("See each sensor").click();
  await page.getByLabel("Turbine's number or name").fill("T99");
  await press("Show now");
  await see('Farm 1 has no turbine "T99".');
  await page.getByLabel("Turbine's number or name").fill("T1");
  await press("Show now");
  await page.getByLabel("Find a sensor").fill("gearbox oil temp");
  await shows(page.locator("tbody").last(), /^gearbox oil temp.*\s[\d.]+ °C\s+[\d:]+\s+10 Hz\s+10 Hz/);
  await page.goto(`${site.hq}/alerts/${hot.id}`);
});

test("a rule is tried on the past before it is saved", async () => {
  await page.goto(`${site.hq}/rules/new`);
  await write("read gearbox oil temp | alert if above 100");
  await press("Try on the last hour");
  await see(/On farm 1 it would have raised [1-9]\d* alerts?\./);
  await shows(page.locator("tbody tr").first(), new RegExp(`^Turbine ${hot.turbine}\\s.*gearbox oil temp 1[\\d.]+ °C`, "s"));
  await write("");
  await page.goto(`${site.hq}/alerts/${hot.id}`);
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
  await shows(page.locator(".lead", { hasText: "alerts on" }), new RegExp(`^19\\d alerts on 3 turbines.*The first was ${first.sensor_name} on turbine ${first.turbine} `));
  await press("List them");
  await see("Tied");
});

test("with the link down the farm's pages work, and headquarters shows the alert as late", async () => {
  await page.goto(site.hq);
  await site.command("link-down 1");
  await see("Farm 1: There is no link");
  const farm = await newPage();
  await signIn(farm, site.farm, "vic");
  await see("no link to headquarters", farm);
  await site.command("overheat 1 3");
  const overheated = Date.now();
  await farm.getByRole("link", { name: "Farm 1, turbine 3" }).click();
  await see("Waiting for the link", farm);
  await drawn(farm);
  await until("a value at the alert", async () => Number(await farm.locator(".legend .strong b").innerText()) > 95);
  await site.command("kill f1-sim-1");
  await see("The farm has found nothing from the source so far.", farm);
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
  const reason = page.locator(".reason", { hasText: "The farm has found nothing from the source so far." }).first();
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
  await page.waitForURL(/rules$/);
  await page.getByRole("link", { name: "Alerts", exact: true }).first().click();
  await page.getByLabel(/^Rule/).selectOption("dip");
  await see("Flood of 192 alerts: dip");
  await rows(1);
  await page.getByRole("link", { name: "Rules", exact: true }).click();
  await page.locator(".card", { hasText: "Removed" }).getByRole("link", { name: "dip" }).click();
  await press("Bring it back…");
  await press("Bring back");
  await see("Running");
  await press("Sign out");
  await page.getByLabel("Password").waitFor();
  assert.equal((await page.request.get(`${site.hq}/api/v1/node`)).status(), 401);
});
