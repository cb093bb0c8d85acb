// An engineer reads a slow fault from its onset to its end. An edge died and the link was down while it lasted.
import assert from "node:assert/strict";
import { alerts, amend, drawn, fullHistory, page, see, setUp, shows, signIn, site, test, watching } from "./shift.js";
import { until } from "./site.js";

const card = () => page.locator("#course");
const moment = (name) => card().locator("tr", { has: page.getByRole("cell", { name, exact: true }) });
let course;

setUp("turbines = 3\n");

test("a slow fault shows its onset, its worst value and its end", async () => {
  await watching((await site.api("POST", "/rules", { name: "warm", text: "read gearbox oil temp | alert if above 95 for 32s | snapshot only power" })).id);
  await fullHistory;
  await watching((await site.api("POST", "/rules", { name: "Healthy", text: "read gearbox oil temp | record if below 95 at most every 7 days | snapshot only power" })).id);
  await site.command("overheat 1 2 68");
  const { id } = await until("the alert", async () => (await alerts("rule=1"))[0]);
  await site.command("link-down 1");
  await site.command("kill f1-edge-2");
  await until("the fault to be over", async () => Date.now() > Date.parse((await alerts("rule=1"))[0].time) + 50_000);
  await site.command("link-up 1");
  course = await until("its linked snapshots", async () => {
    const got = await site.api("GET", `/alerts/${id}/course`);
    return got.snapshots.filter((s) => s.state === "complete").length === 3 && got.span.through === got.alert.cleared && got;
  });
  assert.equal((await alerts("")).length, 1, "a linked snapshot passed for an alert");
  const worst = String(Number(course.alert.worst.value.toPrecision(6)));
  await signIn(page, `${site.hq}/alerts`, "ann");
  await shows(page.locator(".alert-row"), new RegExp(`worst ${worst} °C`));
  await page.goto(`${site.hq}/alerts/${id}`);
  await shows(page.locator("h1"), new RegExp(`worst ${worst} °C`));
  await shows(moment("Onset"), /32(\.\d+)? s before.*Complete/s);
  await shows(moment("Worst"), new RegExp(`${course.alert.worst.time.slice(11, 23)}.*${worst} °C`, "s"));
  await shows(moment("End"), /after.*Complete/s);
  await card().getByRole("img", { name: "The fault from its onset to its end" }).waitFor();
});

test("a linked snapshot opens from the line, and leads back to its alert", async () => {
  await moment("Onset").getByRole("link", { name: "Open" }).click();
  await shows(page.locator("h1"), /turbine 2: linked snapshot of a fault's onset/);
  await drawn();
  await page.getByRole("img", { name: "Plot of Gearbox oil temp", exact: true }).waitFor();
  await shows(moment("Onset"), /This page/);
  await moment("Alert").getByRole("link", { name: "Open" }).click();
  await page.waitForURL(new RegExp(course.alert.id));
});

test("sensors that the rule doesn't save are found, saved and ranked", async () => {
  await shows(page.locator("#other-sensors"), /looked at 99\d other sensors of the turbine, and \d+ stood out/);
  await page.locator("#other-sensors").getByRole("link").click();
  await shows(page.locator("h1"), /turbine 2: linked snapshot of the oddest sensors/);
  await shows(page.locator("#moved-first"), /streams left their earlier range/);
  await shows(page.locator(".meta"), /^Linked/);
  // The turbine's own doings, such as a yaw, may be among them too.
  const { sensors } = course.snapshots.find((s) => s.id === course.oddest.id).by_hand, { kinds } = await site.api("GET", "/catalog");
  for (const { kind = 0 } of sensors) await page.getByRole("img", { name: `Plot of ${kinds[kind].name}` }).first().waitFor();
});

test("a healthy minute, which rang nowhere, is laid over the fault", async () => {
  const [recording, ...others] = await alerts("reason=recorded&turbine=2");
  assert.deepEqual([recording.state, others], ["complete", []]);
  await page.goto(`${site.hq}/alerts/${course.alert.id}`);
  await shows(page.getByLabel("Lay over"), /UTC · Healthy/);
  await page.getByLabel("Lay over").selectOption(recording.id);
  await see(/Dotted: the recording/);
  await page.goto(`${site.hq}/alerts/${recording.id}`);
  await shows(page.locator("h1"), /turbine 2: recording of rule 2/);
  await page.goto(`${site.hq}/rules/2`);
  await see(/has taken \d recordings/);
});

test("the Snapshots page lists linked ones apart", async () => {
  await page.goto(`${site.hq}/snapshots`);
  await shows(page.locator("#by-hand"), /None yet/);
  await shows(page.locator("#linked"), /The end of .*The onset of /s);
  await shows(page.locator("#linked"), /The oddest other sensors/);
});

test("what the budget left out, and what the farm could not read, are said", async () => {
  await amend(/\/course$/, ({ alert, span }) => {
    alert.linked[1] = { reason: "end", time: alert.linked[1].time, left_out: "over_budget" };
    alert.unread = [{ after: span.after, through: alert.time }];
  });
  await page.goto(`${site.hq}/alerts/${course.alert.id}`);
  await shows(moment("End"), /Left out: the farm had used up its budget for the day/);
  await see(/lacks the rule's input for 32.* A worse value may lie there/);
  await page.unrouteAll({ behavior: "ignoreErrors" });
});
