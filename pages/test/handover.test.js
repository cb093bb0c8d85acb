// What someone who takes over a shift must be told: what is not watched, what came late, and what a change would end.
import assert from "node:assert/strict";
import { alerts, amend, drawn, page, press, see, setUp, shows, signIn, site, test, watching, write } from "./shift.js";
import { until } from "./site.js";

setUp("farms = 2\nedges = 1\nturbines = 2\n");

const add = async (name, text, more) => {
  const { id } = await site.api("POST", "/rules", { name, text, confirm: true, ...more });
  await watching(id);
  return id;
};

test("a rule that could not be tried gives no count", async () => {
  await signIn(page, `${site.hq}/rules/new`, "ann");
  for (const [text, words] of [
    ["read gearbox oil temp | only farm 2 | alert if above 95", "It could not be tried on farm 1."],
    ["read gearbox oil temp | alert if above 95 for 50 min", "It could not be tried on farm 1: there was too little to judge."],
  ]) {
    await write(text);
    await press("Try on the last hour");
    await shows(page.locator("p[role=status] b"), words);
  }
  await press("Discard it");
  await page.goto(site.hq);
});

test("a copy that is started unchanged is not said to be a new rule", async () => {
  const id = await add("original", "read gearbox oil temp | only farm 2 | alert if above 95 | clear manually");
  await page.goto(`${site.hq}/rules/new?copy=${id}`);
  await press("Start rule");
  await see("Nothing was added: “original” has this text already");
  await page.getByLabel("Name (optional)").fill("second");
  await press("Start rule");
  await shows(page.locator("h1"), "Rules / second");
});

test("a silence whose samples came later says so", async () => {
  const rule = await add("quiet", "read wind speed | only farm 1 | alert if silent for 8s");
  await site.command("pause f1-sim-1");
  const { id } = await until("the silence", async () => (await alerts(`rule=${rule}&active=true&standing=confirmed`))[0]);
  await page.goto(`${site.hq}/alerts`);
  await shows(page.locator(".alert-row", { hasText: "quiet" }).locator(".what .quiet").first(), "wind speed, silent");
  await page.addInitScript(() => {
    const { fillText } = CanvasRenderingContext2D.prototype;
    window.written = new Set();
    CanvasRenderingContext2D.prototype.fillText = function (text, ...at) {
      window.written.add(text);
      fillText.call(this, text, ...at);
    };
  });
  await page.goto(`${site.hq}/alerts/${id}`);
  await drawn();
  assert.equal(await page.getByText("These samples came late").count(), 0);
  await site.command("resume f1-sim-1");
  await shows(page.getByLabel("Status"), /These samples came late/);
  await page.waitForFunction(() => [...window.written].some((text) => text.startsWith("nothing arrived for 8")));
});

test("plots are drawn again when the screen turns dark", async () => {
  await shows(page.getByLabel("Status"), /^(Complete|Partial)/);
  await drawn();
  await page.route(/\/api\/v1\/alerts/, () => {}); // Nothing else may draw them.
  await page.evaluate(() => window.written.clear());
  await page.emulateMedia({ colorScheme: "dark" });
  await page.waitForFunction(() => window.written.size > 0);
  await page.unrouteAll({ behavior: "ignoreErrors" });
});

test("a change says first that it would end an alert", async () => {
  const id = await add("latched", "read gearbox oil temp | only farm 2 | critical if above 96 | clear manually");
  const rule = () => site.api("GET", `/rules/${id}`), dialog = page.getByRole("dialog");
  await site.command("overheat 2 1");
  await until("the alert", async () => (await alerts(`rule=${id}&active=true`)).length);
  await page.goto(`${site.hq}/rules/${id}`);
  await page.getByLabel("Name (optional)").fill("held");
  await press("Save changes");
  await shows(page.locator("h1"), "Rules / held");
  await write((await rule()).text.replace("96", "97"));
  for (const button of ["Save changes", "Remove…"]) {
    await press(button);
    await shows(dialog, /ends the rule's 1 active alert/);
    await press("Cancel", dialog);
  }
  await press("Discard it");
  await press("Put on trial");
  await shows(dialog, /ends the rule's 1 active alert/);
  assert.equal((await rule()).version, 2);
  await press("Save and end it", dialog);
  await until("the trial", async () => (await rule()).trial);
});

test("a rule on trial shows among what is not watched", async () => {
  await page.goto(`${site.hq}/alerts`);
  await page.getByRole("link", { name: "1 rule on trial, and not ringing" }).click();
  await shows(page.locator(".rules .what > a").first(), "held");
});

test("so do a turbine with dead sensors, and a silent one", async () => {
  await amend(/\/api\/v1\/rules(\?|\/2$)/, (got) => {
    const { coverage } = [got].flat().find((rule) => rule.id === 2);
    coverage.partly = 1;
    coverage.farms[0].partly = [{ turbines: [2], reason: "6 of its 7 sensors have no value" }];
  });
  await amend("**/api/v1/fleet", ({ farms }) => (farms[1].silent_turbines = [2]));
  await page.goto(`${site.hq}/alerts`);
  await page.getByRole("link", { name: "1 rule lacking some sensors" }).click();
  await page.locator(".rules tr", { hasText: "1 only in part" }).getByRole("link", { name: "second" }).click();
  await see("Turbine 2: In part 6 of its 7 sensors have no value");
  await page.getByRole("link", { name: "Fleet", exact: true }).click();
  await page.locator("tr", { hasText: "1 turbine silent on farm 2" }).getByRole("link", { name: "T2" }).click();
  await see("Farm 2, turbine 2, as it was");
  await page.unrouteAll({ behavior: "ignoreErrors" });
});
