// Cases, from sorting alerts to evidence that somebody else checks.
import assert from "node:assert/strict";
import { execFileSync, spawnSync } from "node:child_process";
import { mkdtempSync, readFileSync, rmSync, writeFileSync } from "node:fs";
import { tmpdir } from "node:os";
import { join } from "node:path";
import { after } from "node:test";
import { pathToFileURL } from "node:url";
import { alerts, fullHistory, newPage, page, press, see, setUp, shows, signIn, site, soon, test } from "./shift.js";
import { until } from "./site.js";

setUp("turbines = 6\n");

const folder = mkdtempSync(join(tmpdir(), "windsnap-cases-"));
after(() => rmSync(folder, { recursive: true, force: true }));

/** SHOTS names a folder for pictures of the pages. */
const shot = (on, name) => process.env.SHOTS && on.screenshot({ path: join(process.env.SHOTS, `${name}.png`), fullPage: name !== "choose" });
const cases = async () => (await site.api("GET", "/cases")).cases;
const rowOf = (alert) => page.locator(".alert-row", { has: page.locator(`a[href^="/alerts/${alert.id}"]`) });

async function download(name, control) {
  const [saved] = await Promise.all([page.waitForEvent("download"), control.click()]);
  await saved.saveAs(join(folder, name));
  return saved.suggestedFilename();
}

test("30 alerts are sorted into cases, at two presses each", async () => {
  await fullHistory;
  const rules = [];
  for (let i = 0; i < 5; i++) {
    const text = `read gearbox oil temp | rolling mean 1s | alert if above ${i} | snapshot only rotor speed, power`;
    rules.push(await site.api("POST", "/rules", { name: `Oil ${i}`, text, confirm: true }));
  }
  const all = await until("30 alerts", async () => {
    const found = (await alerts("")).filter((a) => rules.some((rule) => rule.id === a.rule));
    return found.length === 30 && found;
  });
  await signIn(page, `${site.hq}/alerts`, "ann");
  const titles = new Map();
  for (const alert of all) {
    await page.goto(`${site.hq}/alerts?farm=1&turbine=${alert.turbine}&rule=${alert.rule}`); // Together they would be one flood's row.
    await press("Case…", rowOf(alert));
    if (titles.has(alert.turbine)) {
      const choice = page.getByRole("group", { name: "Open cases" }).getByRole("button").first();
      await shows(choice.locator("b"), titles.get(alert.turbine));
      if (alert === all.at(-1)) await shot(page, "choose");
      await choice.click();
    } else {
      titles.set(alert.turbine, await page.getByLabel("Title of a new case").inputValue());
      await press("Open a new case");
    }
    await shows(rowOf(alert).locator(".case-tag"), `Case: ${titles.get(alert.turbine)}`);
  }
  await shot(page, "row");
  assert.deepEqual((await cases()).map((c) => [c.turbines, c.count, c.hold]).sort(), [1, 2, 3, 4, 5, 6].map((turbine) => [[turbine], 5, true]));
});

test("a case gets its words and a file, and takes in a later alert, which rings", async () => {
  await page.getByRole("link", { name: "Cases", exact: true }).click();
  await page.getByRole("link", { name: /^Turbine 2/ }).click();
  await page.getByLabel("Title").fill("<b>hot</b> oil on turbine 2");
  await page.getByLabel("Work order").fill("WO-1182");
  await page.getByLabel("Cause").fill("The cooler's fan had stopped.");
  await page.getByRole("textbox", { name: "Private note" }).fill("SECRET: we knew in May");
  await press("Save");
  await shows(page.locator("h1"), "Cases / <b>hot</b> oil on turbine 2");

  const chooser = page.getByLabel("Attach files");
  await chooser.setInputFiles({ name: "huge.bin", mimeType: "application/octet-stream", buffer: Buffer.alloc(25_000_001) });
  await see("A file may have at most 25 MB");
  await chooser.setInputFiles({ name: "relay report.html", mimeType: "text/html", buffer: Buffer.from("<script>document.title = 'ran'</script>") });
  assert.equal(await download("attached", page.getByRole("link", { name: "relay report.html" })), "relay report.html");
  assert.match(readFileSync(join(folder, "attached"), "utf8"), /^<script>/);

  const hot = await site.api("POST", "/rules", { name: "Hot bearing", text: "read gearbox bearing temp | group by turbine | alert if above 95 | snapshot only power", confirm: true });
  const raised = (count) => until(`alert ${count}`, async () => (await alerts(`rule=${hot.id}&turbine=2`)).at(-count));
  await until("the farm to run the rule", async () => (await site.api("GET", `/rules/${hot.id}`)).coverage.watched === 6);
  await site.command("overheat 1 2 5");
  const first = await raised(1), address = page.url();
  await page.goto(`${site.hq}/alerts/${first.id}`);
  await press("Case…");
  await press(/oil on turbine 2/);
  await page.getByRole("link", { name: /^Case: .*oil on turbine 2/ }).click();
  assert.equal(page.url(), address);
  await press("Take in later alerts");
  await see("Takes in later alerts");
  await until("it to clear", async () => !(await raised(1)).active);
  await site.command("overheat 1 2 5");
  const later = await raised(2);
  await shows(page.locator("#alerts tr", { has: page.locator(`a[href="/alerts/${later.id}"]`) }), /Taken in/);
  assert.deepEqual([later.shelved, later.ack], [undefined, undefined]);
  await press("Stop taking in alerts");
});

test("its zip verifies with only the program and the certificate, and its page needs no network", async () => {
  const id = page.url().split("/").at(-1);
  await until("its snapshots to be saved", async () => {
    const c = await site.api("GET", `/cases/${id}`);
    return [...c.alerts, ...c.snapshots].every((a) => a.revision);
  });
  await download("case.zip", page.getByRole("link", { name: "Export the case" }));
  await download("fleet.pem", page.getByRole("button", { name: "Fleet's certificate" }));
  await shot(page, "case");
  const verify = (...args) => spawnSync(site.program, ["verify", ...args], { cwd: folder, env: { HOME: folder }, encoding: "utf8" });
  const passed = verify("case.zip", "--certificate", "fleet.pem");
  assert.match(passed.stdout, /signed by headquarters.*[1-9][\d,]* derived samples recomputed.*\nVerified\./s);
  assert.equal(passed.status, 0);
  assert.match(verify("case.zip").stdout, /proves no origin/);

  const zip = readFileSync(join(folder, "case.zip"));
  for (let i = 0; i < 20; i++) {
    const changed = Buffer.from(zip), at = i % 2 ? Math.floor(Math.random() * zip.length) : zip.length - 1 - Math.floor(Math.random() * 4000);
    changed[at] ^= 1 << (i % 8);
    writeFileSync(join(folder, "changed.zip"), changed);
    assert.equal(verify("changed.zip", "--certificate", "fleet.pem").status, 1, `a change at byte ${at} of ${zip.length}`);
  }

  execFileSync("python3", ["-m", "zipfile", "-e", "case.zip", "unpacked"], { cwd: folder });
  assert.equal(verify("unpacked", "--certificate", "fleet.pem").status, 0);
  assert.equal(spawnSync("grep", ["-r", "SECRET", "unpacked"], { cwd: folder }).status, 1);
  const context = await page.context().browser().newContext({ offline: true, javaScriptEnabled: false }), offline = await context.newPage();
  await offline.goto(pathToFileURL(join(folder, "unpacked/case.html")).href);
  assert.equal(await offline.locator("h1").innerText(), "<b>hot</b> oil on turbine 2");
  assert.match(await offline.locator("body").innerText(), /WO-1182.*7 alerts.*not watching: the rule had not been written.*relay report\.html/s);
  assert.ok(await offline.locator("svg path[d^=M]").count() >= 14);
  await shot(offline, "offline");
  await context.close();
  writeFileSync(join(folder, "unpacked/files/relay report.html"), "Nothing tripped.");
  assert.match(verify("unpacked", "--certificate", "fleet.pem").stdout, /relay report\.html has changed.*FAILED/s);
});

test("it is closed and found again, and a viewer changes nothing", async () => {
  await press("Close the case");
  await see("Open it again");
  const viewer = await newPage();
  await signIn(viewer, `${site.hq}/cases`, "vic");
  await see("WO-1182", viewer);
  await shot(viewer, "list");
  await viewer.getByLabel("Search cases").fill("wo-1182 fan");
  await soon(async () => assert.equal(await viewer.locator("table.cases tbody tr").count(), 1));
  await viewer.getByRole("link", { name: /oil on turbine 2/ }).click();
  await see("relay report.html", viewer);
  assert.deepEqual(await viewer.locator("main button").allInnerTexts(), ["Fleet's certificate"]);
  await viewer.close();
});
