// Slips of the hand, while replies are slow: words typed outside a box, keys typed ahead and double clicks.
import assert from "node:assert/strict";
import { alerts, page, press, see, setUp, shows, signIn, site, soon, test } from "./shift.js";
import { until } from "./site.js";

setUp("edges = 1\nturbines = 6\n");

/** Newest first, as N goes. */
let all;
const dialog = () => page.getByRole("dialog"), note = () => page.getByLabel("Note", { exact: true });
const reviews = async () => (await alerts("rule=1")).map(({ review }) => [review?.verdict, review?.note].filter(Boolean).join(": "));
const review = (alert, verdict) => site.api("PATCH", "/alerts/review", { alerts: [alert.id], verdict, note: "" });
const isAt = (alert) => soon(async () => {
  assert.equal(new URL(page.url()).pathname, `/alerts/${alert.id}`);
  assert.match(await page.locator("h1").innerText(), new RegExp(`turbine ${alert.turbine}`));
});

async function begin(...verdicts) {
  for (const [i, alert] of all.entries()) await review(alert, verdicts[i] ?? "");
  await page.evaluate(() => localStorage.clear());
  await page.goto(`${site.hq}/alerts/${all[0].id}?in=rule%3D1`);
  await note().waitFor();
}

/** Holds back some requests for as long as something is done. */
async function holding(pattern, act, method) {
  let resolve;
  const promise = new Promise((done) => (resolve = done));
  let isHeld = true;
  await page.route(pattern, (route) => (isHeld && (!method || route.request().method() === method) ? promise.then(() => route.continue()) : route.fallback()));
  await act();
  isHeld = false;
  resolve();
}

test("a note that misses its box changes no verdict", async () => {
  await site.api("POST", "/rules", { name: "warm", text: "read gearbox oil temp | alert if above 1 | snapshot only power", confirm: true });
  all = await until("the alerts", async () => (await alerts("rule=1")).length === 6 && alerts("rule=1"));
  await signIn(page, site.hq, "ann");
  for (const words of ["sensor 2 is noisy since 10 in the morning", "2nd sensor 0 since noon", "no 3 sensor"]) {
    await begin("", "real fault", "test", "real fault", "test", "real fault");
    await note().fill("first");
    await page.keyboard.press("Control+Enter");
    await isAt(all[1]);
    await page.keyboard.type(words);
    await page.keyboard.press("Control+Enter");
    await see("so the keys are off");
    assert.deepEqual(await reviews(), ["first", "real fault", "test", "real fault", "test", "real fault"], words);
    assert.equal(await page.evaluate(() => localStorage.length), 0, "there is a draft");
  }
});

test("a key asks before it replaces a verdict, also one that was typed ahead", async () => {
  await begin("", "real fault");
  await holding(/alerts\/review/, () => page.keyboard.type("1n0n3n"));
  await shows(dialog(), /has a verdict.*Real fault/s);
  await press("Cancel");
  await page.keyboard.press("2");
  await press("Choose Bad sensor");
  await dialog().waitFor({ state: "detached" });
  await page.keyboard.press("n");
  await isAt(all[2]);
  assert.deepEqual(await reviews(), ["real fault", "bad sensor", "", "", "", ""]);
});

test("keys that are typed ahead each reach their own alert", async () => {
  await begin();
  await holding(/alerts\/review/, () => page.keyboard.type("1n2sn"));
  await isAt(all[2]);
  await holding(new RegExp(`${all[3].id}/snapshot`), async () => {
    await page.keyboard.type("3n");
    await page.waitForURL(new RegExp(all[3].id));
    await page.keyboard.type("4nn1n2n");
  });
  await see(/saved, and the search has no older alert/i);
  assert.deepEqual(await reviews(), ["real fault", "bad sensor", "bad rule", "test", "", "real fault"]);
  assert.equal(await dialog().count(), 0, "a key outlived the search");
});

test("what follows a save doesn't conflict with it", async () => {
  await begin();
  await holding(/snapshot\?quick/, async () => {
    await page.keyboard.type("1s");
    await see("Saved by ann");
    await note().fill("the fan");
    await page.keyboard.press("Control+Enter");
    await page.waitForURL(new RegExp(all[1].id));
  });
  assert.equal((await reviews())[0], "real fault: the fan");
});

test("a case loses an alert only when asked, and a double click undoes nothing", async () => {
  const { id } = await site.api("POST", "/cases", { title: "oil", add: all.slice(0, 3).map((a) => a.id) });
  const kept = () => site.api("GET", `/cases/${id}`);
  /** The second click comes once the page has changed under the pointer. */
  const slowDoubleClick = async (button, changed) => {
    await button.click();
    await changed.waitFor();
    await page.mouse.down({ clickCount: 2 });
    await page.mouse.up({ clickCount: 2 });
  };
  const button = (name) => page.getByRole("button", { name, exact: true }).first(), sent = [];
  await page.goto(`${site.hq}/cases/${id}`);
  page.on("request", (r) => r.method() === "PATCH" && sent.push(r.postDataJSON()));
  await slowDoubleClick(button("Take in later alerts"), button("Stop taking in alerts"));
  await slowDoubleClick(button("Remove…"), dialog());
  await shows(dialog(), /warm, .*turbine/i);
  await slowDoubleClick(dialog().getByRole("button", { name: "Remove" }), page.locator("#alerts header", { hasText: "2 alerts" }));
  assert.deepEqual(sent, [{ follow: true }, { remove: [all[0].id] }]);
  assert.equal((await kept()).count, 2);
});

test("a case says which file was refused, and why it was not exported", async () => {
  const file = (name) => ({ name, mimeType: "text/plain", buffer: Buffer.from(name) });
  await page.getByLabel("Attach files").setInputFiles([file("NUL.txt"), file("relay.cfg")]);
  await shows(page.locator("#files"), /relay\.cfg.*Sending NUL\.txt failed/s);
  await page.route(/cases\/\w+\/export/, (route) => route.fulfill({ status: 503, json: { message: "there is no quorum" } }));
  await page.getByRole("link", { name: "Export the case" }).click();
  await see("There is no quorum");
});

test("a case keeps its saved words while its page is slow to load again", async () => {
  const { id } = await site.api("POST", "/cases", { title: "ring", add: [all[3].id] }), cause = page.getByLabel("Cause");
  await page.goto(`${site.hq}/cases/${id}`);
  await cause.fill("Worn through.");
  await holding(`**/api/v1/cases/${id}`, async () => {
    await press("Save");
    await see("Last changed by");
    assert.equal(await cause.inputValue(), "Worn through.");
    await cause.press("Control+End");
    await page.keyboard.type(" Brushes too.");
  }, "GET");
  await press("Save");
  await soon(async () => assert.equal((await site.api("GET", `/cases/${id}`)).cause, "Worn through. Brushes too."));
});

test("a slow answer about a case closes no other dialog", async () => {
  await page.goto(`${site.hq}/alerts/${all[4].id}`);
  await press("Case…");
  await holding("**/api/v1/cases/*", async () => {
    await dialog().getByRole("button", { name: /^ring/ }).click();
    await page.keyboard.press("Escape");
    await press("Acknowledge…");
    await dialog().getByLabel("Note (optional)").fill("On its way");
  });
  await page.locator(".case-tag", { hasText: "ring" }).first().waitFor();
  assert.equal(await dialog().getByLabel("Note (optional)").inputValue(), "On its way");
  await page.keyboard.press("Escape");
});

test("typing one day on Trends leaves the other as it was", async () => {
  await page.goto(`${site.hq}/trends`);
  const from = page.getByLabel("From", { exact: true }), to = page.getByLabel("To", { exact: true });
  await to.fill("2020-12-20");
  await from.fill("2020-12-01");
  await to.pressSequentially("01062021");
  assert.deepEqual([await from.inputValue(), await to.inputValue()], ["2020-12-01", "2021-01-06"]);
});

test("choosing a turbine on Events also searches for what has been typed", async () => {
  await page.goto(`${site.hq}/events?code=1`);
  await page.getByLabel("Code or word").fill("2");
  await page.getByLabel("Turbine").selectOption({ label: "3" });
  await page.waitForURL(/turbine=3/);
  assert.equal(new URL(page.url()).searchParams.get("code"), "2");
});

test("working through a search goes on from a flood's first alert to the rest of it", async () => {
  const { id } = await site.api("POST", "/rules", { name: "flood", text: "read gearbox bearing temp | alert if above 1 | snapshot only power | only turbines 1-2", confirm: true });
  const flood = await until("the flood", async () => (await alerts(`rule=${id}`)).length === 12 && alerts(`rule=${id}`));
  await page.goto(`${site.hq}/alerts?rule=${id}`);
  await page.getByRole("link", { name: "Flood of 12 alerts" }).click();
  await note().waitFor();
  assert.equal(new URL(page.url()).pathname, `/alerts/${flood.at(-1).id}`);
  await page.keyboard.type("nn");
  await isAt(flood[1]);
  await site.api("DELETE", `/rules/${id}`);
});

test("a farm whose only rule has no data is not shown as watched", async () => {
  await site.command('{"type":"gap","farm":1,"kind":"gearbox oil temp","for":"1h"}');
  await page.goto(`${site.hq}/fleet`);
  await shows(page.locator("#farms"), /No turbine.*No rule that rings is testing farm 1/s);
  await shows(page.locator(".figures"), /known to be watching\s+0 of 1/i);
  await shows(page.locator(".top .banner.dead"), /no rule that rings is testing any of its turbines/);
  await page.goto(`${site.hq}/handover`);
  await shows(page.locator(".figures"), /not watched\s+1$/i);
});
