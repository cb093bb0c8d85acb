// Changing several rules at once, going back, and a leader that is left alone.
import assert from "node:assert/strict";
import { alerts, amend, page, press, see, setUp, shows, signIn, site, soon, test, watching } from "./shift.js";
import { apiOf, until } from "./site.js";

const dialog = () => page.getByRole("dialog");
const texts = async () => (await site.api("GET", "/rules")).map((rule) => rule.text);
const rules = {
  oil: 'read gearbox oil temp | only while power above 95 kW | warn if above 85 | alert if above 95 for 95s | message "alert if above 95"',
  bearing: "read gearbox bearing temp\nalert if above 95.0 °C",
  spared: "read gearbox bearing temp | critical if above 95",
  other: "read gearbox oil temp | critical if above 95.5",
};

setUp("turbines = 1\n");

test("a limit is changed on the chosen rules, and nowhere else", async () => {
  await site.api("POST", "/rules/apply", { confirm: true, rules: Object.entries(rules).map(([name, text]) => ({ name, text })) });
  await signIn(page, `${site.hq}/rules`, "ann");
  await press("Change a limit…");
  await dialog().getByLabel("From", { exact: true }).fill("95");
  await dialog().getByLabel("To", { exact: true }).fill("98");
  await dialog().getByLabel("spared").uncheck();
  assert.deepEqual(await dialog().locator("pre").first().locator("del, mark").allInnerTexts(), ["95", "98", "95", "98"]);
  await press("Change 2 rules", dialog());
  await soon(async () => assert.deepEqual(await texts(), [rules.oil.replace("above 95 for", "above 98 for").replace('95"', '98"'), rules.bearing.replace("95.0", "98"), rules.spared, rules.other]));
});

test("nothing is changed if somebody else got to one of the rules first", async () => {
  await see("alert if above 98 °C");
  await press("Change a limit…");
  await dialog().getByLabel("From", { exact: true }).fill("98");
  await dialog().getByLabel("To", { exact: true }).fill("99");
  await shows(dialog(), /Change 2 rules/);
  await site.api("PATCH", "/rules/2", { text: "read gearbox bearing temp | alert if above 97" });
  const before = await texts();
  await press("Change 2 rules", dialog());
  await shows(dialog(), /rule 2 is now at version 3/);
  assert.deepEqual(await texts(), before);
  await press("Change 1 rule", dialog());
  await soon(async () => assert.deepEqual(await texts(), before.with(0, before[0].replaceAll("98", "99"))));
});

test("a name that tells the limit follows it", async () => {
  const { id } = await site.api("POST", "/rules", { name: "T77 above 77", text: "read gearbox oil temp | alert if above 77", trial: true, confirm: true });
  await page.goto(`${site.hq}/rules`);
  await see("T77 above 77");
  await press("Change a limit…");
  await dialog().getByLabel("From", { exact: true }).fill("77");
  await dialog().getByLabel("To", { exact: true }).fill("79");
  await dialog().getByLabel("Go ahead").check();
  await press("Change 1 rule", dialog());
  await soon(async () => assert.equal((await site.api("GET", `/rules/${id}`)).name, "T77 above 79"));
  await site.api("DELETE", `/rules/${id}`);
});

test("a rule goes back to any version", async () => {
  await page.goto(`${site.hq}/rules/2`);
  await press("Use this version…", page.locator(".history li", { hasText: "Version 1" }));
  await press("Bring back", dialog());
  await soon(async () => assert.equal((await texts())[1], rules.bearing));
});

test("a limit is typed as in a rule, and one number in two units ticks nothing", async () => {
  const added = { warm: "read gearbox oil temp | alert if less than 1,5", low: "read gearbox oil pressure | alert if outside 1.5-6" };
  await site.api("POST", "/rules/apply", { confirm: true, rules: Object.entries(added).map(([name, text]) => ({ name, text, trial: true })) });
  await page.goto(`${site.hq}/rules`);
  await see("warm");
  await press("Change a limit…");
  await dialog().getByLabel("From", { exact: true }).fill("1.5");
  await dialog().getByLabel("To", { exact: true }).pressSequentially("1,8");
  await shows(dialog(), /different units.*Change 0 rules/s);
  await dialog().getByLabel("From", { exact: true }).fill("1.5 bar");
  await dialog().getByLabel("Go ahead").check();
  await press("Change 1 rule", dialog());
  await soon(async () => assert.deepEqual((await texts()).slice(-2), [added.warm, added.low.replace("1.5", "1.8")]));
  for (const { id } of (await site.api("GET", "/rules")).slice(-2)) await site.api("DELETE", `/rules/${id}`);
});

test("the list claims no shelf and no trial for a farm that has not had them", async () => {
  const [rule] = await site.api("GET", "/rules");
  await page.route("**/api/v1/shelves", (route) => route.fulfill({ json: [{ id: "s", rule: rule.id, waiting_farms: [1] }] }));
  await page.route(/api\/v1\/rules(\?|$)/, (route) => route.fulfill({ json: [{ ...rule, trial: true, version: 99, coverage: { ...rule.coverage, uncounted_farms: [1] } }] }));
  await page.goto(`${site.hq}/rules`);
  await see("Shelved on every farm (still rings on farm 1)");
  await see("not every farm has reported");
  await page.unrouteAll({ behavior: "ignoreErrors" });
});

test("the fleet has each machine's release", async () => {
  await soon(async () => {
    const { hq, farms } = await site.api("GET", "/fleet");
    assert.ok(hq[0].release);
    assert.deepEqual(farms[0].edges.map((edge) => edge.release), Array(3).fill(hq[0].release));
  });
});

test("a leader that is left without its quorum is not taken for a broken link alone", async () => {
  await watching((await site.api("POST", "/rules", { name: "hot oil", text: "read gearbox oil temp | alert if above 95" })).id);
  const edges = await until("a leader", async () => {
    const [farm] = (await apiOf(site.farm, site.token)("GET", "/fleet")).farms;
    return farm.edges.filter((edge) => edge.leader).length === 1 && farm.edges;
  });
  await page.goto(site.hq);
  for (const edge of edges.filter((edge) => !edge.leader)) await site.command(`kill ${edge.name}`);
  // It may keep its link, and tell of the lost quorum itself.
  await see(/half or more of its edge machines are|The farm has lost its quorum, with 1 of 3/);
  await site.command("overheat 1 1");
  const alert = await until("its alert", async () => (await alerts("turbine=1"))[0]);
  await page.goto(`${site.hq}/alerts/${alert.id}`);
  await see(/Not saved yet: .*half (or more )?of the farm's edge machines/);
  await amend(/api\/v1\/fleet$/, ({ farms: [farm] }) => Object.assign(farm, { link_up: true, edges: edges.map((edge) => ({ ...edge, state: edge.leader ? "live" : "down" })) }));
  await page.reload();
  await see("Not saved yet: that needs more than half of the farm's edge machines");
  await page.unrouteAll({ behavior: "ignoreErrors" });
});
