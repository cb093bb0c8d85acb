// Two people edit rules at once, and neither loses a word.
import assert from "node:assert/strict";
import { editor, newPage, page, press, see, setUp, shows, signIn, site, soon, test, write } from "./shift.js";

const above = (limit) => `read gearbox oil temp | alert if above ${limit} for 10s`;
const rule = () => site.api("GET", "/rules/1");
const inForce = (text) => soon(async () => assert.equal((await rule()).text, text));
const dialog = () => page.getByRole("dialog");

let bob;

setUp("turbines = 2\nhq = 3\nrelays = true\n");

test("a rule to start from suits the catalogue", async () => {
  await signIn(page, `${site.hq}/rules/new`, "ann");
  await press("A sensor gone quiet");
  await shows(page.locator(".read-back"), /has sent nothing for/);
});

test("a suggestion replaces the whole name that the cursor is in", async () => {
  await write("read gearbox bearing temp");
  for (const _ of "ing temp") await editor().press("ArrowLeft");
  await editor().press("Control+Space");
  await page.locator(".cm-tooltip-autocomplete:not(.cm-tooltip-autocomplete-disabled)").getByRole("option", { name: /^gearbox bearing temp\d/ }).click();
  await page.locator(".cm-tooltip-autocomplete").waitFor({ state: "detached" });
  await shows(editor(), "read gearbox bearing temp");
});

test("the count of what is true right now follows the sensors", async () => {
  await write(above(100));
  await see("true on 0 of 2 turbines right now");
  await site.command("overheat 1 1");
  await see("true on 1 of 2 turbines right now");
});

test("a new rule's text outlasts leaving the page and reloading, until it is started", async () => {
  await page.getByLabel("Name").fill("oil");
  await page.getByRole("link", { name: "Fleet", exact: true }).click();
  await page.goto(`${site.hq}/rules`);
  await page.locator("#drafts").getByRole("link", { name: "oil" }).click();
  await shows(editor(), above(100));
  await write(above(120));
  await press("Start rule");
  await see("Version 1");
  await page.goto(`${site.hq}/rules`);
  await page.locator(".rules").waitFor();
  assert.equal(await page.locator("#drafts").count(), 0);
});

test("undoing a new rule asks before it removes it", async () => {
  await page.goto(`${site.hq}/rules/1`);
  await press("Undo last change…");
  await see("Undoing that removes the rule");
  await press("Cancel");
  assert.equal((await rule()).version, 1);
});

test("after someone else's save, an edit is kept, shown beside theirs, and can be saved", async () => {
  bob = await newPage();
  await signIn(bob, `${site.hq}/rules/1`, "bob");
  await write(above(121));
  await write(above(122), bob);
  await bob.getByLabel("Name").fill("hot oil");
  await press("Save changes", bob);
  await shows(page.locator(".verdict[role=alert]"), /bob saved version 2.*above 122/s);
  await page.reload();
  await shows(editor(), above(121));
  await page.getByRole("button", { name: "Save changes", disabled: true }).waitFor();
  await press("Keep mine");
  await press("Save changes");
  await inForce(above(121));
  assert.equal((await rule()).name, "hot oil");
  await shows(editor(bob), above(121));
});

test("a save that crosses another is refused, and the other's text can be taken", async () => {
  await write(above(123));
  await page.route("**/api/v1/rules/1", async (route) => {
    if (route.request().method() === "PATCH") await site.api("PATCH", "/rules/1", { text: above(124) });
    await route.continue();
  });
  await press("Save changes");
  await press("Take theirs");
  await page.unrouteAll({ behavior: "wait" });
  await shows(editor(), above(124));
  await inForce(above(124));
});

test("undo and remove are refused if the rule changes while their dialog is open", async () => {
  for (const [button, verb, limit] of [["Undo last change…", "Undo", 125], ["Remove…", "Remove", 126]]) {
    await see(`Version ${(await rule()).version}`);
    await press(button);
    await site.api("PATCH", "/rules/1", { text: above(limit) });
    await press(verb, dialog());
    await dialog().getByRole("alert").waitFor();
    await press("Cancel");
    assert.equal((await rule()).text, above(limit));
  }
  await shows(editor(), above(126));
});

test("an edit outlasts the rule's removal", async () => {
  await write(above(127));
  await site.api("DELETE", "/rules/1");
  await see("The rule was removed before you saved this edit.");
  await press("Bring it back…");
  await press("Bring back", dialog());
  await shows(editor(), above(127));
  await press("Save changes");
  await inForce(above(127));
});

test("a headquarters machine that is cut off says why it can't answer, and gives no all-clear", async () => {
  await page.goto(`${site.hq}/alerts?turbine=99`);
  await see("No active alert matches.");
  await site.command("cut-off hq-1");
  await shows(page.locator(".top .banner.dead"), /^hq-1 can't answer since.*another machine/s);
  await soon(async () => assert.doesNotMatch(await page.locator("main").innerText(), /No active alert/));
  await site.command("reconnect hq-1");
  await page.locator(".stale").first().waitFor({ state: "detached" });
  await see("No active alert matches.");
});
