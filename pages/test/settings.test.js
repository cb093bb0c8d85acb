// An admin changes a farm's settings, and fetches its support bundle.
import assert from "node:assert/strict";
import { readFile } from "node:fs/promises";
import { page, press, setUp, signIn, site, test } from "./shift.js";

setUp("turbines = 1\n");

const dialog = () => page.getByRole("dialog");
const card = () => page.locator("#settings");

test("a change is checked, and undoes no other", async () => {
  await site.api("PATCH", "/users/ann", { role: "admin" });
  await signIn(page, `${site.hq}/admin`, "ann");
  await press("Change the settings…");
  await dialog().getByLabel("Settings").fill('data = "/tmp"');
  await press("Save");
  await dialog().getByText("can be set only on the machine").waitFor();
  await site.api("PUT", "/farms/1/settings", { text: "receivers = []" });
  await dialog().getByLabel("Settings").fill('link_copies = ""');
  await press("Save");
  await dialog().getByText("have been changed meanwhile").waitFor();
  await press("Cancel");
  await card().getByText("receivers = []").waitFor();
  await press("Change the settings…");
  await dialog().getByLabel("Settings").fill('link_copies = ""');
  await dialog().getByLabel("Why").fill("<b>as before</b>");
  await press("Save");
  await card().locator("tr", { hasText: "<b>as before</b>" }).getByText("In force").waitFor();
});

test("a bundle has each edge's log", async () => {
  await card().getByText("f1-edge-3").waitFor();
  const [download] = await Promise.all([page.waitForEvent("download"), card().getByText("Download a support bundle").click()]);
  const zip = (await readFile(await download.path())).toString("latin1");
  for (const edge of [1, 2, 3]) assert.ok(zip.includes(`f1-edge-${edge}/log.txt`));
});

test("a budget that would erase samples is asked about", async () => {
  await press("Change the settings…");
  await dialog().getByLabel("Settings").fill("hold_mb = 1");
  await press("Save");
  await dialog().getByText("These budgets are in megabytes").waitFor();
  assert.doesNotMatch((await site.api("GET", "/farms/1/settings")).text, /hold_mb/);
  await dialog().getByLabel("Erase them").check();
  await press("Save");
  await card().locator("pre", { hasText: "hold_mb = 1" }).waitFor();
});

test("a draft that was overtaken can still be saved", async () => {
  await press("Change the settings…");
  await site.api("PUT", "/farms/1/settings", { text: "link_mbps = 3" });
  await dialog().getByLabel("Settings").fill("link_mbps = 2");
  await press("Save");
  await dialog().locator("pre", { hasText: "link_mbps = 3" }).waitFor();
  await press("Keep mine");
  await press("Save");
  await card().locator("pre", { hasText: "link_mbps = 2" }).waitFor();
});

test("no narrow screen hides a version's button, or Sign out", async () => {
  for (const width of [1280, 900, 360]) {
    await page.setViewportSize({ width, height: 800 });
    for (const name of ["Open…", "Sign out"]) {
      const box = await page.getByRole("button", { name }).first().boundingBox();
      assert.ok(box.x + box.width <= width, `${name} is cut off at ${width} px`);
    }
  }
});
