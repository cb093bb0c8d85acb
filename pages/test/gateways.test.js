// An admin declares what a gateway's messages can't show, and gives it a new token.
import assert from "node:assert/strict";
import { page, press, setUp, signIn, site, test } from "./shift.js";

setUp("turbines = 1\n");

const dialog = () => page.getByRole("dialog");
const row = () => page.locator("#gateways tr", { hasText: "token scada" });
const stored = async () => (await site.api("GET", "/gateways")).find(({ name }) => name === "scada");

test("a declaration undoes no other that was made meanwhile", async () => {
  await site.api("PATCH", "/users/ann", { role: "admin" });
  await site.api("POST", "/tokens", { name: "scada", role: "gateway", farm: 1 });
  await signIn(page, `${site.hq}/admin`, "ann");
  await row().getByRole("button", { name: "Declare…" }).click();
  await site.api("PATCH", "/gateways/1/scada", { retained: "old" });
  await dialog().getByLabel("Its quality 0").selectOption("opc-classic");
  await dialog().getByLabel("Its Sparkplug aliases").selectOption("fixed");
  await dialog().getByLabel("It sends each sensor's samples").selectOption("oldest-first");
  await press("Save");
  await row().getByText("quality opc-classic; retained values old; aliases fixed; order oldest-first").waitFor();
});

test("a new token is for the same gateway", async () => {
  await press("Make a token…");
  await dialog().getByLabel("Name", { exact: true }).fill("scada-2");
  await dialog().getByLabel("Role").selectOption("gateway");
  await dialog().getByLabel("Farm 1").check();
  await dialog().getByPlaceholder("One with the token's name").fill("Scada");
  await press("Make it");
  await row().getByText("token scada, token scada-2").waitFor();
  assert.deepEqual(await stored(), { farm: 1, name: "scada", quality: "opc-classic", retained: "old", aliases: "fixed", order: "oldest-first", twin: "undeclared", tokens: ["scada", "scada-2"] });
});
