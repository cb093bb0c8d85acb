// What the tests share: a cluster, a browser, and what a person does with them. Each test of a file goes on from the one before.
// A page draws a moment after it is acted on, so a check of what it should come to show waits, with see, shows or soon.
import assert from "node:assert/strict";
import { after, afterEach, before, test as nodeTest } from "node:test";
import { setTimeout as sleep } from "node:timers/promises";
import { launchBrowser, newTab, until, up, within } from "./site.js";

export const password = "correct horse battery";
const patienceMs = 90_000;
const limit = { timeout: 240_000 };
/** A test that fails says what its page showed. */
export const test = (title, body) => nodeTest(title, limit, async (t) => {
  try {
    await body(t);
  } catch (error) {
    t.diagnostic(`${page.url()} showed: ${JSON.stringify((await page.locator("body").innerText({ timeout: 5000 }).catch(String)).slice(0, 3000))}`);
    throw error;
  }
});

export let site, page;
/** Until the turbines have sent a whole window and its lead-up, every snapshot is partial. */
export let fullHistory;
let browser;
const faults = [];
/** Where else than the cluster a test sends its browser. */
export const otherOrigins = [];

export async function newPage() {
  const context = await browser.newContext({ viewport: { width: 1440, height: 900 }, permissions: ["clipboard-read", "clipboard-write"] });
  context.setDefaultTimeout(patienceMs);
  context.on("weberror", (e) => faults.push(e.error().stack));
  context.on("console", (m) => /Content Security Policy/i.test(m.text()) && faults.push(m.text()));
  context.on("request", (r) => [site.hq, site.farm, ...otherOrigins].includes(new URL(r.url()).origin) || faults.push(`asked for ${r.url()}`));
  return newTab(context);
}

export async function signIn(on, url, who) {
  await on.goto(url);
  await on.getByLabel("Name").fill(who);
  await on.getByLabel("Password").fill(password);
  await on.getByRole("button", { name: "Sign in" }).click();
  await on.locator("nav").waitFor();
}

/** Waits until check's assertions hold, or fails as they last did. */
export async function soon(check) {
  for (const end = Date.now() + patienceMs; ; await sleep(100)) {
    try {
      return await check();
    } catch (error) {
      if (!(error instanceof assert.AssertionError) || Date.now() > end) throw error;
    }
  }
}

export const shows = (element, text) => soon(async () => (text instanceof RegExp ? assert.match : assert.equal)(await element.innerText(), text));
export const rows = (count) => soon(async () => assert.equal(await page.locator(".alert-row").count(), count));
export const cannotStart = () => page.getByRole("button", { name: "Start rule", disabled: true }).waitFor();
export const see = (text, on = page) => on.getByText(text).first().waitFor();
export const press = (label, on = page) => on.getByRole("button", { name: label, exact: typeof label === "string" }).first().click();
export const editor = (on = page) => on.getByRole("textbox", { name: "Rule", exact: true });
export async function write(rule, on = page) {
  await editor(on).press("ControlOrMeta+a");
  await editor(on).press("Backspace");
  await on.keyboard.insertText(rule);
}
export const alerts = async (search) => (await site.api("GET", `/alerts?${search}`)).alerts;
/** Changes what a tab is told by the API, for states that a small cluster can't be put in at will. */
export async function amend(pattern, change, on = page) {
  await on.route(pattern, async (route) => {
    const response = await route.fetch(), json = await response.json();
    change(json);
    await route.fulfill({ response, json });
  });
}
/** Opens turbine 1's sensors. The page asks the farm only once, and a starved one may not answer in time, so after that alone this asks again, as a user would. */
export const openSensors = (on = page) => soon(async () => {
  await on.goto(`${site.hq}/sensors?farm=1&turbine=1`);
  await on.locator(".sensors, .problem").first().waitFor();
  if (await on.locator(".sensors").count()) return;
  const shown = await on.locator("main").innerText();
  assert.doesNotMatch(shown, /farm 1 did not answer within/i);
  throw new Error(shown); // No assertion, so that it is not tried again.
});
export const drawn = (on = page) => on.waitForFunction(() => document.querySelector(".plot canvas") && !document.querySelector(".plot[aria-busy=true]"));
export const watching = (id) => until("the farm to run the rule", async () => (await site.api("GET", `/rules/${id}`)).coverage.summary.match(/^watching (\d+) of \1 (turbine|station)s?(; a shelf [^;]*)?$/));

/** Gives the file's tests a cluster with the operators ann and bob and the viewer vic, and a tab. */
export function setUp(fleet) {
  before(async () => {
    browser = await launchBrowser();
    site = await up({ fleet });
    await site.api("POST", "/users", { name: "ann", role: "operator", password });
    await site.api("POST", "/users", { name: "bob", role: "operator", password });
    await site.api("POST", "/users", { name: "vic", role: "viewer", password });
    page = await newPage();
    fullHistory = sleep(37_000);
  }, { timeout: 600_000 }); // It builds the program.

  after(async () => {
    try {
      await site?.stop();
    } finally {
      await browser?.close();
    }
  }, limit);

  afterEach(async () => {
    await site.mend();
    assert.deepEqual(faults.splice(0), []);
    const markup = page.locator("main :is(img, script), main b:text-is('hot'), main i:text-is('call')");
    assert.equal(await within(30, "the page to answer", markup.count()), 0, "a person's text became markup");
  }, limit);
}
