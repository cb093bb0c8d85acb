// Waking somebody through a real Alertmanager.
import assert from "node:assert/strict";
import { spawn } from "node:child_process";
import { mkdtempSync, rmSync, writeFileSync } from "node:fs";
import { tmpdir } from "node:os";
import { join } from "node:path";
import { after, before } from "node:test";
import { alerts, setUp, site, soon, test, watching } from "./shift.js";
import { until } from "./site.js";

const dir = mkdtempSync(join(tmpdir(), "windsnap-alertmanager-"));
let manager, url;
const firing = async () => (await (await fetch(`${url}/api/v2/alerts`)).json()).filter((alert) => !alert.labels.incident.startsWith("test-"));
async function overheat(turbine) {
  await site.command(`overheat 1 ${turbine}`);
  return until("the alert", async () => (await alerts(`turbine=${turbine}`))[0]);
}

setUp("hq = 3\nturbines = 4\n");

before(async () => {
  writeFileSync(join(dir, "config.yml"), "route: {receiver: nobody}\nreceivers: [{name: nobody}]\n");
  manager = spawn("prometheus-alertmanager", [`--config.file=${dir}/config.yml`, `--storage.path=${dir}`, "--web.listen-address=127.0.0.1:0", "--cluster.listen-address="]);
  let log = "";
  manager.stderr.on("data", (text) => (log += text));
  url = `http://${await until("Alertmanager to listen", () => log.match(/address=(127\.0\.0\.1:[1-9]\d*)\s/)?.[1])}`;
});

after(() => {
  manager?.kill("SIGKILL");
  rmSync(dir, { recursive: true, force: true, maxRetries: 5 });
});

test("an alert fires in Alertmanager until it is acknowledged", async () => {
  await watching((await site.api("POST", "/rules", { name: "oil", text: "read gearbox oil temp | critical if above 95 | clear manually" })).id);
  const { id } = await site.api("POST", "/webhooks", { url, format: "alertmanager", events: ["alert_raised"] });
  await site.api("POST", `/webhooks/${id}/test`);
  const alert = await overheat(1);
  const fired = await until("it to fire", async () => (await firing())[0]);
  assert.deepEqual([fired.labels.farm, fired.labels.severity, fired.generatorURL.split("/").at(-1)], ["1", "critical", alert.id]);
  await site.api("POST", "/alerts/ack", { alerts: [alert.id] });
  await soon(async () => assert.deepEqual(await firing(), []));
  await site.api("DELETE", `/webhooks/${id}`);
});

test("a test message that is refused says why", async () => {
  const { id } = await site.api("POST", "/webhooks", { url: `${url}/nowhere`, format: "alertmanager" });
  await assert.rejects(site.api("POST", `/webhooks/${id}/test`), /status 404/);
  await site.api("DELETE", `/webhooks/${id}`);
});

test("a page that waits at a wrong address fires once that is mended", async () => {
  await site.api("POST", "/webhooks", { name: "on call", url: `${url}/nowhere`, format: "alertmanager", events: ["alert_raised"], headers: { "X-Scope-OrgID": "wind" } });
  const alert = await overheat(4);
  await until("it to fail", async () => (await site.api("GET", "/webhooks"))[0].failing);
  await site.api("PATCH", "/webhooks/on call", { url });
  const fired = await until("it to fire", async () => (await firing())[0]);
  assert.equal(fired.generatorURL.split("/").at(-1), alert.id);
  await site.api("POST", "/alerts/ack", { alerts: [alert.id] });
  await soon(async () => assert.deepEqual(await firing(), []));
  await site.api("DELETE", "/webhooks/on call");
});

test("only the unacknowledged alert fires, though headquarters' leader is killed meanwhile", async () => {
  await site.api("POST", "/webhooks", { url, format: "alertmanager", events: ["alert_raised"], if_unacked_seconds: 30 });
  await site.api("POST", "/alerts/ack", { alerts: [(await overheat(2)).id] });
  const ignored = await overheat(3);
  const leader = await until("a leader", async () => (await site.api("GET", "/fleet")).hq.find((machine) => machine.leader));
  await site.command(`kill ${leader.name}`);
  await until("it to fire", async () => (await firing())[0]);
  const [fired, ...others] = await firing();
  assert.deepEqual(others, []);
  assert.match(fired.annotations.summary, /^Critical alert on farm 1.*turbine 3/);
  assert.ok(new Date(fired.startsAt) - new Date(ignored.received) >= 30_000);
});
