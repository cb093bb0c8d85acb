// Times the Snapshot page in Chromium.
//
//   npm run bench               starts a full-size farm, and times a lone alert and a whole-farm storm
//   npm run bench -- --dir DIR  the same, and keeps the cluster's folder
//   npm run bench -- ALERT...   times alerts of the cluster at WINDSNAP_URL, with WINDSNAP_TOKEN_FILE
import { readFileSync } from "node:fs";
import { setTimeout as sleep } from "node:timers/promises";
import { parseArgs } from "node:util";
import { launchBrowser, until, up } from "./site.js";

const { values: { dir }, positionals: alerts } = parseArgs({ options: { dir: { type: "string" } }, allowPositionals: true });
const browser = await launchBrowser();

/** Runs in the page. Each wait ends after the frame that shows the result. */
function instrument() {
  const frame = () => new Promise((done) => requestAnimationFrame(() => setTimeout(done)));
  const shown = async (test) => {
    while (!test()) await frame();
    await frame();
    return performance.now();
  };
  const inSight = () => [...document.querySelectorAll(".plot")].filter((p) => p.getBoundingClientRect().bottom > 0 && p.getBoundingClientRect().top < innerHeight);
  const drawn = (plot) => plot.ariaBusy === "false" && plot.querySelector("canvas");
  window.firstPlot = shown(() => [...document.querySelectorAll(".plot")].slice(0, 1).some(drawn));
  window.overview = () => shown(() => document.querySelector(".overview canvas"));
  window.zoom = async (label) => {
    const began = performance.now();
    [...document.querySelectorAll(".zoom-bar button")].find((b) => b.textContent === label).click();
    await new Promise((done) => setTimeout(done));
    return (await shown(() => inSight().every(drawn))) - began;
  };
}

/** Each round is a browser with an empty cache. A zoom ends when every plot in sight has its new samples. */
async function measure(what, url, token, id, rounds = 5) {
  const times = { "first plot": [], overview: [], "zoom in": [], "zoom out": [], "vibration in": [], "vibration out": [] };
  for (let round = 0; round < rounds; round++) {
    const page = await browser.newPage({ viewport: { width: 1440, height: 900 }, extraHTTPHeaders: { Authorization: `Bearer ${token}` } });
    await page.addInitScript(instrument);
    await page.goto(`${url}/alerts/${id}`, { waitUntil: "commit" });
    times["first plot"].push(await page.evaluate(() => firstPlot));
    if (await page.locator(".overview").count()) times.overview.push(await page.evaluate(() => overview()));
    // The 100 Hz vibration plots are the most work.
    for (const [place, title] of [["zoom", ""], ["vibration", "vibration"]]) {
      const plot = page.locator(".plot", { hasText: title }).first();
      if (!(await plot.count())) continue;
      await plot.evaluate((element) => element.scrollIntoView());
      for (const [way, label] of [["in", "±5 s"], ["out", "±30 s"]]) {
        await page.waitForFunction(() => !document.querySelector(".plot[aria-busy=true]"));
        await sleep(300);
        times[`${place} ${way}`].push(await page.evaluate((label) => zoom(label), label));
      }
    }
    await page.close();
  }
  const figures = Object.entries(times).filter(([, ms]) => ms.length).map(([name, ms]) => {
    ms.sort((a, b) => a - b);
    return `${name} ${ms[ms.length >> 1].toFixed(0)} ms (worst ${ms.at(-1).toFixed(0)})`;
  });
  console.log(`${what}: ${figures.join(", ")}`);
}

async function fullSize() {
  const site = await up({ fleet: "turbines = 90\nedges = 10\ngenerators = 3\n", dir });
  try {
    const add = async (text) => (await site.api("POST", "/rules", { text, confirm: true })).id;
    const find = (search) => site.api("GET", `/alerts?${search}`).then((page) => page.alerts);
    const hot = await add("read gearbox temps | group by turbine | rolling mean 10s | alert if above 95");
    const dip = await add("read grid voltages | critical if below 620 V | snapshot everything from whole farm");
    await add("read converter module voltages | critical if below 620 V | snapshot everything from whole farm");
    await sleep(45_000);

    await site.command("overheat 1 41");
    const lone = await until("a lone snapshot", async () => (await find(`rule=${hot}&state=complete`))[0]);
    await measure(`lone alert ${lone.id}, saved`, site.hq, site.token, lone.id);

    await site.command("grid-fault 1");
    await sleep(35_000);
    const [storm] = await find(`rule=${dip}`);
    const { progress } = await site.api("GET", `/alerts/${storm.id}/snapshot`);
    const size = `storm ${storm.id} of ${(await find(`snapshot=${storm.snapshot}&limit=20000`)).length} alerts and ${progress.streams} streams`;
    await measure(`${size}, collecting, at the farm`, site.farm, site.token, storm.id, 3);
    await measure(`${size}, collecting`, site.hq, site.token, storm.id, 3);
    await until("the whole storm", async () => (await site.api("GET", `/alerts/${storm.id}`)).state === "complete", 900);
    await measure(`${size}, saved`, site.hq, site.token, storm.id);
  } finally {
    await site.stop();
  }
}

try {
  if (!alerts.length) await fullSize();
  for (const id of alerts) await measure(id, process.env.WINDSNAP_URL.split(",")[0], readFileSync(process.env.WINDSNAP_TOKEN_FILE, "utf8").trim(), id);
} finally {
  await browser.close();
}
