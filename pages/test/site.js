// Starts a real cluster with "windsnap up", and Chromium to look at it.
import { execFileSync, spawn } from "node:child_process";
import { on, once } from "node:events";
import { existsSync, mkdtempSync, readFileSync, rmSync, writeFileSync } from "node:fs";
import { tmpdir } from "node:os";
import { delimiter, join } from "node:path";
import { createInterface } from "node:readline";
import { setTimeout as sleep } from "node:timers/promises";
import { chromium } from "playwright-core";

export function launchBrowser() {
  const onPath = process.env.PATH.split(delimiter).flatMap((dir) => ["chromium", "chromium-browser", "google-chrome"].map((name) => join(dir, name)));
  const executablePath = process.env.CHROMIUM ?? onPath.find(existsSync);
  if (!executablePath) throw new Error("Chromium is not on PATH: install it, or set CHROMIUM");
  return chromium.launch({ executablePath, args: ["--disable-gpu", "--disable-quic"] });
}

/** WINDSNAP_SLOWDOWN=8 makes a tab that many times slower, and delays each request by 20 ms as many times. It brings out races. */
export async function newTab(context) {
  const tab = await context.newPage(), rate = Number(process.env.WINDSNAP_SLOWDOWN);
  if (rate) {
    const tools = await context.newCDPSession(tab);
    await tools.send("Emulation.setCPUThrottlingRate", { rate });
    await tools.send("Network.enable");
    await tools.send("Network.emulateNetworkConditions", { offline: false, latency: 20 * rate, downloadThroughput: -1, uploadThroughput: -1 });
  }
  return tab;
}

/** Calls find until it gives something. */
export async function until(what, find, seconds = 120) {
  for (const end = Date.now() + seconds * 1000; Date.now() < end; await sleep(250)) {
    const found = await find();
    if (found) return found;
  }
  throw new Error(`waited ${seconds} s for ${what}`);
}

/** Gives up on work that has no limit of its own. */
export function within(seconds, what, work) {
  let timer;
  const late = new Promise((_, fail) => (timer = setTimeout(() => fail(new Error(`waited ${seconds} s for ${what}`)), seconds * 1000)));
  return Promise.race([work, late]).finally(() => clearTimeout(timer));
}

export function apiOf(url, token) {
  return async (method, path, body) => {
    const response = await fetch(`${url}/api/v1${path}`, { method, headers: { Authorization: `Bearer ${token}` }, body: JSON.stringify(body), signal: AbortSignal.timeout(60_000) });
    if (!response.ok) throw new Error(`${method} ${path}: ${await response.text()}`);
    return response.status === 204 ? undefined : response.json();
  };
}

const cures = { pause: "resume", "link-down": "link-up", "cut-off": "reconnect" };

/** Starts a fleet file's cluster, which is kept if dir is given. WINDSNAP names a program to use in place of building one. */
export async function up({ fleet = "", dir }) {
  const temp = mkdtempSync(join(tmpdir(), "windsnap-pages-"));
  const program = process.env.WINDSNAP ?? join(temp, "windsnap");
  if (!process.env.WINDSNAP) execFileSync("go", ["build", "-o", program, "./cmd/windsnap"], { cwd: join(import.meta.dirname, "../.."), stdio: "inherit" });
  writeFileSync(join(temp, "fleet.toml"), fleet);
  const folder = dir ?? join(temp, "cluster");
  const child = spawn(program, ["up", join(temp, "fleet.toml"), "--dir", folder, "--console"], { stdio: ["pipe", "pipe", "inherit"] });
  const exited = once(child, "exit");
  const lines = on(createInterface(child.stdout), "line", { close: ["close"] });
  const readTo = async (pattern) => {
    for (let text = ""; ; ) {
      const { value, done } = await lines.next();
      if (done) throw new Error(`windsnap up ended after:\n${text}`);
      text += `${value[0]}\n`;
      if (pattern.test(value[0])) return text;
    }
  };
  const stop = async () => {
    // It ends when any node does. The logs then stay.
    if ((child.exitCode ?? child.signalCode) !== null) throw new Error(`windsnap up ended by itself: its logs are in ${folder}`);
    child.kill("SIGINT");
    try {
      await within(30, "windsnap up to stop", exited);
    } finally {
      child.kill("SIGKILL"); // Its nodes end with it.
      rmSync(temp, { recursive: true, force: true, maxRetries: 5 });
    }
  };
  const owed = new Set();
  const command = async (line) => {
    child.stdin.write(`${line}\n`);
    const answer = await within(30, `an answer to "${line}"`, readTo(/^(Done|Not done)/));
    if (answer.includes("Not done")) throw new Error(answer);
    const [verb, target] = line.split(" ");
    if (cures[verb]) owed.add(`${cures[verb]} ${target}`);
    owed.delete(line);
  };
  const greeting = await within(180, "windsnap up to be ready", readTo(/^Ready/)).catch(async (error) => {
    await stop();
    throw error;
  });
  const hq = /headquarters +(\S+)/.exec(greeting)[1], token = readFileSync(join(folder, "admin/token"), "utf8").trim();
  return {
    program, folder, hq, farm: /farm 1 +(\S+)/.exec(greeting)[1], token, api: apiOf(hq, token),
    /** Types a line of the console, such as "overheat 1 3". */
    command,
    /** Resumes every node that is still paused or cut off, and brings up every link that is still down. */
    async mend() {
      for (const line of owed) await command(line);
    },
    stop,
  };
}
