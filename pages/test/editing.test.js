// Two people edit rules at once, and neither loses a word.
import assert from "node:assert/strict";
import { editor, newPage, page, press, see, setUp, shows, signIn, site, soon, test, write } from "./shift.js";

const above = (limit) => `read gearbox oil temp | alert if above ${limit} for 10s`;
const rule = () => site.api("GET", "/rules/1");
const inForce = (text) => soon(async () => assert.equal((await rule()).text, text));
const dialog = () => page.getByRole("dialog");

let bob;

setUp("turbines = 2\n");

test("the count of what is true right now follows the sensors", async () => {
  await signIn(page, `${site.hq}/rules/new`, "ann");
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
  await press("Keep my text");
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
