// An admin adds packages, and is told why one is refused. packaging/upgrade_test.go takes farms through a whole upgrade.
import assert from "node:assert/strict";
import { createHash, generateKeyPairSync, sign } from "node:crypto";
import { amend, page, press, setUp, shows, signIn, site, test } from "./shift.js";

setUp("turbines = 1\n");

const dialog = () => page.getByRole("dialog");
const card = () => page.locator("#upgrades");

function packageOf(isSigned) {
  const body = Buffer.alloc(3 << 20, "body"), sum = createHash("sha256").update(body).digest("hex");
  const manifest = { release: "99.0.0", processor: "linux/riscv64", formats: 6, size: body.length, sum, program_size: 1, program_sum: sum };
  const head = `windsnap upgrade package 1\n${JSON.stringify(manifest)}`, { publicKey, privateKey } = generateKeyPairSync("ed25519");
  const key = publicKey.export({ type: "spki", format: "der" }).subarray(-32).toString("base64");
  const signature = isSigned ? `ed25519:${key} ${sign(null, Buffer.from(head), privateKey).toString("base64")}` : "unsigned";
  return { name: "windsnap.upgrade", mimeType: "application/octet-stream", buffer: Buffer.concat([Buffer.from(`${head}\n${signature}\n`), body]) };
}

test("only a signed package is added", async () => {
  await site.api("PATCH", "/users/ann", { role: "admin" });
  await signIn(page, `${site.hq}/admin`, "ann");
  await press("Add a package…");
  await dialog().getByLabel("Signed .upgrade files").setInputFiles(packageOf(false));
  await dialog().getByRole("button", { name: "Add", exact: true }).click();
  await dialog().getByText("The package is not signed").waitFor();
  await dialog().getByLabel("Signed .upgrade files").setInputFiles(packageOf(true));
  await dialog().getByRole("button", { name: "Add", exact: true }).click();
  await card().getByText("Release 99.0.0 for linux/riscv64").waitFor();
});

test("an upgrade that an edge would refuse doesn't start", async () => {
  await card().getByText("has not said what it runs").waitFor({ state: "detached" });
  await press("Upgrade farms…");
  await dialog().getByLabel("Stages, with").fill("1\n");
  await dialog().getByRole("button", { name: "Start", exact: true }).click();
  await dialog().getByText("would refuse it: the package is for linux/riscv64").waitFor();
  assert.equal((await site.api("GET", "/upgrades")).latest, undefined);
});

test("Fleet tells of an upgrade only if headquarters does", async () => {
  await page.goto(`${site.hq}/fleet`);
  await page.locator("#farms").waitFor();
  assert.equal(await page.locator("#upgrade").count(), 0);
  await amend(/api\/v1\/fleet$/, (fleet) => (fleet.upgrade = "The upgrade to 99.0.0 has stopped."));
  await page.reload();
  await shows(page.locator("#upgrade"), /The upgrade to 99.0.0 has stopped/);
  await page.unrouteAll({ behavior: "ignoreErrors" });
});
