// Folds floods of alerts into rows.
import type { Alert } from "../lib/types";
import { millis } from "../lib/words";

/** A person copes with about ten alerts in ten minutes. More at once, or of one fault at a minute apart or less, is a flood. */
export const flood = 10;
const calmMs = 60_000;
/** Faults that begin further apart than this are news each. */
const togetherMs = 5000;

/** One alert, or a flood's. Oldest first. With cut, alerts that are not loaded may belong to it. */
export type Row = Alert[] & { cut?: boolean };

export const byTime = (a: Alert, b: Alert) => (a.time < b.time ? -1 : a.time > b.time ? 1 : a.id < b.id ? -1 : 1);

const sortOf = (a: Alert): string => `${a.farm} ${a.rule} ${!!a.shelved}`;
const faultOf = (a: Alert): string => `${sortOf(a)} ${a.feeder} ${a.turbine} ${a.kind} ${a.sensor} ${a.severity}`;
const startOf = (row: Row): number => millis(row[0].time);

/** Groups the alerts of a rule that begin together. Each fault's quick repeats stay with it. */
function waves(sorted: Alert[]): Row[] {
  const all: Row[] = [], begun = new Map<string, Row>(), lastOf = new Map<string, { wave: Row; at: number }>();
  for (const a of sorted) {
    const at = millis(a.time), fault = faultOf(a), last = lastOf.get(fault);
    let wave = begun.get(sortOf(a));
    if (last && at - last.at <= togetherMs) wave = last.wave;
    else if (!wave || at - startOf(wave) > togetherMs) {
      all.push((wave = []));
      begun.set(sortOf(a), wave);
    }
    wave.push(a);
    lastOf.set(fault, { wave, at });
  }
  return all;
}

/** Groups each fault's alerts, up to a calm. */
function repeats(sorted: Alert[]): Row[] {
  const all: Row[] = [], open = new Map<string, Row>();
  for (const a of sorted) {
    const run = open.get(faultOf(a));
    if (run && millis(a.time) - millis(run.at(-1)!.time) <= calmMs) run.push(a);
    else open.set(faultOf(a), all[all.push([a]) - 1]);
  }
  return all;
}

/** Makes one of the floods that begin together in one snapshot. */
function join(floods: Row[]): Row[] {
  const all: Row[][] = [], open = new Map<string, Row[]>();
  for (const row of floods.sort((a, b) => byTime(a[0], b[0]))) {
    const key = `${row[0].snapshot ?? row[0].id} ${!!row[0].shelved}`, others = open.get(key);
    if (others && startOf(row) - startOf(others[0]) <= togetherMs) others.push(row);
    else open.set(key, all[all.push([row]) - 1]);
  }
  return all.map((rows) => rows.flat().sort(byTime));
}

/**
 * Gives the latest row first. A flood is many of a rule's faults that begin together, or one fault that keeps coming back.
 * So a later fault, and another rule's in the middle of a storm, keep rows of their own.
 * Only the alerts after loadedFrom, in milliseconds, are known to be all there.
 */
export function fold(alerts: Iterable<Alert>, loadedFrom = -Infinity): Row[] {
  const isStorm = (wave: Row): boolean => wave.length > flood && millis(wave[flood].time) - startOf(wave) <= togetherMs;
  const together = waves([...alerts].sort(byTime));
  const runs = repeats(together.filter((wave) => !isStorm(wave)).flat().sort(byTime));
  const mark = (row: Row, run = row): Row => Object.assign(row, { cut: startOf(run) - loadedFrom <= calmMs });
  const lone = runs.filter((run) => run.length <= flood).flatMap((run) => run.map((a) => mark([a], run)));
  const floods = join([...together.filter(isStorm), ...runs.filter((run) => run.length > flood)]).map((row) => mark(row));
  return lone.concat(floods).sort((a, b) => byTime(b.at(-1)!, a.at(-1)!));
}

/** The alerts that speak for a group: those that are not withdrawn, or all if every one is. */
export function thatStand(alerts: Alert[]): Alert[] {
  const standing = alerts.filter((a) => a.standing !== "withdrawn");
  return standing.length ? standing : alerts;
}

/** Whether an alert waits for somebody to see it. */
export const isNews = (a: Alert): boolean => !a.ack && !a.shelved && a.standing !== "withdrawn";
