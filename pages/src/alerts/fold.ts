// Folds floods of alerts into rows.
import type { Alert } from "../lib/types";
import { millis } from "../lib/words";

/** A person copes with about ten alerts in ten minutes. More, at a minute apart or less, is a flood. */
export const flood = 10;
const calmMs = 60_000;

/** One alert, or a flood's. Oldest first. With cut, alerts that are not loaded may belong to it. */
export type Row = Alert[] & { cut?: boolean };

export const byTime = (a: Alert, b: Alert) => (a.time < b.time ? -1 : a.time > b.time ? 1 : a.id < b.id ? -1 : 1);

/**
 * Gives the latest row first. Only a rule that floods by itself is folded, so an unrelated alert
 * in the middle of a storm keeps its own row. Floods that begin in one snapshot are one.
 * Only the alerts after loadedFrom, in milliseconds, are known to be all there.
 */
export function fold(alerts: Iterable<Alert>, loadedFrom = -Infinity): Row[] {
  const runs: Row[] = [];
  const open = new Map<string, { run: Row; last: number }>();
  for (const a of [...alerts].sort(byTime)) {
    const key = `${a.farm} ${a.rule} ${a.shelved}`, at = millis(a.time);
    let chain = open.get(key);
    if (!chain || at - chain.last > calmMs) {
      open.set(key, (chain = { run: [], last: at }));
      runs.push(chain.run);
    }
    chain.run.push(a);
    chain.last = at;
  }
  const rows: Row[] = [];
  const floods = new Map<string, Row>();
  for (const run of runs) {
    const cut = millis(run[0].time) - loadedFrom <= calmMs;
    if (run.length <= flood) {
      rows.push(...run.map((a) => Object.assign([a], { cut })));
      continue;
    }
    const key = `${run[0].snapshot ?? run[0].id} ${run[0].shelved}`;
    const others: Row = floods.get(key) ?? [];
    floods.set(key, Object.assign(others.concat(run).sort(byTime), { cut: cut || others.cut }));
  }
  return rows.concat([...floods.values()]).sort((a, b) => byTime(b.at(-1)!, a.at(-1)!));
}

/** The alerts that speak for a group: those that are not withdrawn, or all if every one is. */
export function thatStand(alerts: Alert[]): Alert[] {
  const standing = alerts.filter((a) => a.standing !== "withdrawn");
  return standing.length ? standing : alerts;
}
