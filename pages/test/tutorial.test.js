// Follows docs/tutorial.md on the cluster that "windsnap up" starts by default.
import assert from "node:assert/strict";
import { readFileSync } from "node:fs";
import { alerts, cannotStart, drawn, page, press, see, setUp, signIn, site, test, watching, write } from "./shift.js";
import { until } from "./site.js";

const tutorial = readFileSync(new URL("../../docs/tutorial.md", import.meta.url), "utf8");

setUp("");

test("each example is taken as the tutorial says, with the words that it quotes", async () => {
  await signIn(page, `${site.hq}/rules/new`, "ann");
  for (const [, outcome, rule, quotation] of tutorial.matchAll(/^```(\w+)\n([^`]*)\n```$|^> (.*)/gm)) {
    if (quotation) {
      await see(quotation);
      continue;
    }
    await write(rule);
    await page.locator(`.body > .stack:not(.old) ${outcome === "rule" ? ".read-back" : `.verdict.${outcome}`}`).waitFor();
    if (outcome === "rule") await page.getByRole("button", { name: "Start rule" }).click({ trial: true });
    else await cannotStart();
  }
});

test("the last example starts, shows its steps, and fires", async () => {
  await page.getByLabel("Name").fill("Hot gearbox");
  await press("Start rule");
  await see("watching 6 of 6 turbines");
  await page.getByLabel("Turbine").selectOption("2");
  await press("Show each step now");
  await see("not met");
  await site.command(/typing `(.*?)`/.exec(tutorial)[1]);
  await page.getByRole("link", { name: "Alerts", exact: true }).click();
  await press("Acknowledge");
  await page.getByRole("link", { name: "Hot gearbox" }).click();
  await drawn();
});

test("an alert about the whole farm exports all of its turbines unless one is chosen", async () => {
  const { id } = await site.api("POST", "/rules", { text: "read gearbox oil temp | group by farm | take highest | alert if above 100", confirm: true });
  await watching(id);
  await site.command("overheat 1 4");
  const alert = await until("the farm's alert", async () => (await alerts(`rule=${id}`))[0]);
  await page.goto(`${site.hq}/alerts/${alert.id}`);
  const turbine = async () => new URL(await page.getByRole("link", { name: "Parquet" }).getAttribute("href"), site.hq).searchParams.get("turbine");
  assert.equal(await turbine(), null);
  await page.getByLabel("What to export").selectOption("Farm 1, turbine 4 only");
  await until("the link to follow", async () => (await turbine()) === "4");
});
