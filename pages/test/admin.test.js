// An admin with no terminal, and a real OpenID provider.
import assert from "node:assert/strict";
import { once } from "node:events";
import { createServer } from "node:http";
import { after, before } from "node:test";
import Provider from "oidc-provider";
import { SMTPServer } from "smtp-server";
import { amend, newPage, openSensors, otherOrigins, page, password, press, see, setUp, shows, signIn, site, soon, test, watching } from "./shift.js";

const groups = { ida: ["it", "canteen"], max: ["maker"], eve: ["canteen"] };
const mails = [];
const dialog = (on) => on.getByRole("dialog");
const web = createServer();
const relay = new SMTPServer({
  authOptional: true, disabledCommands: ["STARTTLS"], disableReverseLookup: true, closeTimeout: 100,
  onData: (text, _, done) => text.toArray().then((parts) => done(void mails.push(parts.join("")))),
});
let issuer, ida, max;

setUp("turbines = 1\n");

before(async () => {
  await Promise.all([once(web.listen(0, "127.0.0.1"), "listening"), once(relay.listen(0, "127.0.0.1"), "listening")]);
  otherOrigins.push((issuer = `http://127.0.0.1:${web.address().port}`));
});

after(() => {
  web.close().closeAllConnections();
  relay.close();
});

/** The provider's own pages would fetch fonts from elsewhere, so it gets one that only asks who is there. */
function startProvider(redirect) {
  const provider = new Provider(issuer, {
    clients: [{ client_id: "windsnap", client_secret: "a secret", redirect_uris: [redirect], grant_types: ["authorization_code", "refresh_token"] }],
    claims: { openid: ["sub"], groups: ["groups"] }, rotateRefreshToken: true, features: { devInteractions: { enabled: false } },
    findAccount: (_, sub) => groups[sub] && { accountId: sub, claims: () => ({ sub, groups: groups[sub] }) },
  });
  web.on("request", async (request, response) => {
    const url = new URL(request.url, issuer);
    if (!url.pathname.startsWith("/interaction/")) return provider.callback()(request, response);
    const details = await provider.interactionDetails(request, response), accountId = details.session?.accountId ?? url.searchParams.get("who");
    if (!accountId) return response.setHeader("Content-Type", "text/html").end('<form><input name="who" aria-label="Who"></form>');
    const grant = new provider.Grant({ accountId, clientId: "windsnap" });
    grant.addOIDCScope(details.params.scope);
    return provider.interactionFinished(request, response, { login: { accountId }, consent: { grantId: await grant.save() } });
  });
}

async function fill(on, fields) {
  for (const [label, text] of Object.entries(fields)) {
    if (label === "Farms") await dialog(on).getByLabel(`Farm ${text}`).last().check();
    else await dialog(on).getByLabel(label, { exact: true }).last().fill(text);
  }
}

async function byCompany(who, path = "/") {
  const tab = await newPage();
  await tab.goto(site.hq + path);
  await tab.getByRole("link", { name: "Use your company account" }).click();
  await tab.getByLabel("Who").fill(who);
  await tab.getByLabel("Who").press("Enter");
  return tab;
}

test("company sign-in is set up, and a wrong issuer changes nothing", async () => {
  await site.api("PATCH", "/users/ann", { role: "admin" });
  await signIn(page, `${site.hq}/admin`, "ann");
  await press("Set up…");
  startProvider(await dialog(page).locator("code").innerText());
  await fill(page, { Issuer: `${issuer}/wrong`, "Client id": "windsnap", "Client secret": "a secret", Group: "it" });
  await dialog(page).getByLabel("Role").selectOption("admin");
  await press("Another group");
  await fill(page, { Group: "maker", Farms: "1" });
  await dialog(page).getByLabel("Role").last().selectOption("responder");
  await press("Save", dialog(page));
  await shows(dialog(page), /can't use that issuer/);
  assert.equal((await site.api("GET", "/provider")).issuer, undefined);
  await fill(page, { Issuer: issuer });
  await press("Save", dialog(page));
  await shows(page.locator("#provider"), /it\s+admin\s+maker\s+responder of farm 1/);
  assert.doesNotMatch(JSON.stringify(await site.api("GET", "/provider")), /a secret/);
});

test("groups give roles, and no group gives none", async () => {
  await see("no group that has a role", await byCompany("eve"));
  max = await byCompany("max", "/rules");
  await see("There are no rules yet", max);
  assert.equal(await max.getByRole("link", { name: /^(Admin|New rule)$/ }).count(), 0);
  assert.equal(await max.evaluate(async () => (await fetch("/api/v1/rules", { method: "POST", body: "{}" })).status), 403);
  const forged = await fetch(`${site.hq}/company/return?code=x&state=y`);
  assert.match(await forged.text(), /began in another browser/);
});

test("an admin from the provider adds a colleague, and routes farm 1's critical alerts to mail", async () => {
  ida = await byCompany("ida", "/admin");
  await press("Add a person…", ida);
  await fill(ida, { Name: "cai", Farms: "1", Password: password });
  await press("Save", dialog(ida));
  await shows(ida.locator("#users"), /cai\s+viewer of farm 1/);
  await press("Add a receiver…", ida);
  await fill(ida, { Address: `smtp://127.0.0.1:${relay.server.address().port}`, Sender: "windsnap@example.com", Recipients: "duty@example.com", Farms: "1" });
  await dialog(ida).getByLabel("Lowest severity").selectOption("critical");
  await press("Add", dialog(ida));
  await press("Send a test", ida);
  await see("Accepted", ida);
  await watching((await site.api("POST", "/rules", { text: "read gearbox oil temp | critical if above 95" })).id);
  await site.command("overheat 1 1");
  await soon(() => assert.match(mails.join(), /This is a test.*Critical alert on farm 1/s));
  await press("Make a token…", ida);
  await fill(ida, { Name: "script" });
  await press("Make it", ida);
  await see("The token script is not shown again", ida);
});

test("a receiver shows its id, and no success from before a failure", async () => {
  const [hook] = await site.api("GET", "/webhooks"), card = ida.locator("#webhooks");
  await shows(card, new RegExp(`${hook.id}.*Accepted`, "s"));
  await ida.route("**/webhooks", (route) => route.fulfill({ json: [{ ...hook, failing: [{ since: "2027-01-05T12:00:00.000000000Z", reason: "refused" }] }] }));
  await shows(card, /Not delivering/);
  assert.doesNotMatch(await card.innerText(), /Accepted/);
  await ida.unroute("**/webhooks");
});

test("a stale form undoes nobody's change", async () => {
  await site.api("POST", "/users", { name: "dee", role: "admin", password });
  await page.reload();
  await press("Change…", page.locator("#users tr", { hasText: "dee" }));
  await site.api("PATCH", "/users/dee", { role: "viewer", farms: [1] });
  await fill(page, { "New password, if any": "another password" });
  await press("Save", dialog(page));
  await press("Take theirs", dialog(page));
  await press("Save", dialog(page));
  await dialog(page).waitFor({ state: "hidden" });
  assert.deepEqual(await site.api("POST", "/session", { name: "dee", password: "another password" }), { name: "dee", role: "viewer", farms: [1] });

  await press("Set up…");
  const before = await site.api("GET", "/provider");
  await site.api("PUT", "/provider", { ...before, grants: [...before.grants, { group: "guests", role: "viewer" }] });
  await press("Save", dialog(page));
  await shows(dialog(page), /else has changed company sign-in/);
  assert.equal((await site.api("GET", "/provider")).grants.length, 3);
});

test("an open page follows a change of role", async () => {
  const tab = await newPage();
  await signIn(tab, site.hq, "cai");
  await site.api("PATCH", "/users/cai", { role: "admin", farms: [] });
  await tab.getByRole("link", { name: "Admin" }).waitFor();
});

test("a person changes their own password", async () => {
  const tab = await newPage();
  await signIn(tab, site.hq, "cai");
  await press("cai", tab);
  await fill(tab, { "Old password": "not the password", "New password": "another password", "Once more": "another password" });
  await press("Change it", tab);
  await shows(dialog(tab), /password is wrong/);
  await fill(tab, { "Old password": password });
  await press("Change it", tab);
  await tab.getByRole("button", { name: "Sign in" }).waitFor();
  assert.equal((await site.api("POST", "/session", { name: "cai", password: "another password" })).name, "cai");
});

test("somebody who is removed at the provider is signed out, and the others stay", async () => {
  delete groups.max;
  groups.ida = ["maker"];
  await max.getByRole("button", { name: "Sign in" }).waitFor({ timeout: 150_000 });
  await see("This page is for admins", ida);
  assert.match(await ida.evaluate(async () => (await fetch("/api/v1/users")).text()), /needs the role admin/);
});

test("a press counts though its button moves meanwhile, and not if it is dragged away", async () => {
  const tab = await newPage(), button = tab.getByTitle("Change your password");
  await site.api("POST", "/users", { name: "pat", role: "viewer", password });
  await signIn(tab, `${site.hq}/rules`, "pat");
  await button.hover();
  await tab.mouse.down();
  await tab.mouse.move(700, 500, { steps: 5 });
  await tab.mouse.up();
  await button.hover();
  assert.equal(await dialog(tab).count(), 0);
  await tab.mouse.down();
  await tab.evaluate(() => (document.body.style.paddingTop = "200px"));
  await tab.mouse.up();
  await dialog(tab).waitFor();
});

test("on a phone, a new person among many and a sensor's problems are in view", async () => {
  const phone = await newPage(), name = "z".repeat(40);
  await site.api("POST", "/users", { name: "root", role: "admin", password });
  await amend(/api\/v1\/users$/, (users) => users.unshift?.(...Array.from({ length: 20 }, (_, i) => ({ name: `a${i}`, role: "viewer" }))), phone);
  await phone.setViewportSize({ width: 360, height: 800 });
  const fits = async (card) => assert.ok(await card.evaluate((e) => e.scrollWidth <= e.clientWidth), "it scrolls sideways");
  await signIn(phone, `${site.hq}/admin`, "root");
  await see("a19", phone);
  await press("Add a person…", phone);
  await fill(phone, { Name: name, Password: password });
  await press("Save", dialog(phone));
  await see(name, phone.locator("#users"));
  await fits(phone.locator("#users"));
  await phone.unrouteAll({ behavior: "ignoreErrors" });
  await openSensors(phone);
  await fits(phone.locator(".card:has(.sensors)"));
});
