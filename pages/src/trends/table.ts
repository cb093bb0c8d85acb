// One sensor's trends on a farm, as a line for each turbine.
import { useMemo } from "preact/hooks";
import { query, useLoad } from "../lib/api";
import type { Trends } from "../lib/types";
import { millis } from "../lib/words";
import type { Range } from "../snapshot/chart";

export const hour = 3600, daySeconds = 24 * hour;
export const statistics = ["mean", "min", "max", "deviation"] as const;
export type Statistic = (typeof statistics)[number];

/** Each line has a value for every step from the first, or NaN. Times are in seconds since the epoch. */
export interface Table { first: number; step: number; turbines: Map<number, Record<Statistic, Float64Array>> }

export interface Asked { farm: number; sensor: string; span: Range; turbines?: number[] }

/** The shortest step that gives at most so many. Those of six hours and more are quick however long the span. */
export const stepFor = ([from, to]: Range, most: number): number => [600, 1800, hour, 2 * hour, 6 * hour, 12 * hour].find((s) => (to - from) / s <= most) ?? daySeconds;

export const utc = (seconds: number): string => new Date(seconds * 1000).toISOString().replace(/\.\d+/, "");

export const trendsPath = ({ farm, sensor, span, turbines }: Asked, step: number, format?: string): string =>
  `/trends${query({ farm, turbine: turbines?.map(String), sensor, since: utc(span[0]), until: utc(span[1]), step: `${step / 60}m`, format })}`;

function tableOf({ rows, step_s: step }: Trends): Table {
  const times = new Map([...new Set(rows.map((r) => r.time))].map((t) => [t, millis(t) / 1000]));
  const first = Math.min(...times.values()), steps = (Math.max(...times.values()) - first) / step + 1;
  const empty = () => new Float64Array(steps).fill(NaN), turbines: Table["turbines"] = new Map();
  for (const row of rows) {
    if (!turbines.has(row.turbine)) turbines.set(row.turbine, { mean: empty(), min: empty(), max: empty(), deviation: empty() });
    const lines = turbines.get(row.turbine)!, at = (times.get(row.time)! - first) / step;
    for (const name of statistics) lines[name][at] = row[name] ?? NaN;
  }
  return { first, step, turbines };
}

export function useTable(asked: Asked | undefined, mostSteps: number): { table?: Table; error?: Error } {
  const { data, error } = useLoad<Trends>(asked && trendsPath(asked, stepFor(asked.span, mostSteps)));
  return { table: useMemo(() => data && tableOf(data), [data]), error };
}

/** a less b: for directions, the short way round. */
export const less = (a: number, b: number, wraps: boolean): number => (wraps ? a - b - 360 * Math.round((a - b) / 360) : a - b);

/** It needs three values. Directions are taken along the shortest arc that holds them. */
function medianOf(values: number[], wraps: boolean): number {
  const place = (v: number): number => (wraps ? v - 360 * Math.floor(v / 360) : v);
  let sorted = values.filter((v) => !Number.isNaN(v)).sort((a, b) => place(a) - place(b));
  if (wraps) {
    const gaps = sorted.map(place).map((v, i, all) => v - (i ? all[i - 1] : all.at(-1)! - 360)), start = gaps.indexOf(Math.max(...gaps));
    sorted = [...sorted.slice(start), ...sorted.slice(0, start)];
  }
  const low = sorted[(sorted.length - 1) >> 1];
  const high = sorted[sorted.length >> 1], middle = low + less(high, low, wraps) / 2;
  // Between two that lie on either side of the scale's end, it may have passed that: 180 if it is signed, or else 360.
  return sorted.length < 3 ? NaN : high < low && middle >= (high < 0 ? 180 : 360) ? middle - 360 : middle;
}

export const medianLine = (lines: Float64Array[], wraps: boolean): Float64Array => lines[0].map((_, i) => medianOf(lines.map((line) => line[i]), wraps));

/** That of directions is the direction of their unit vectors' sum, and NaN if those cancel. */
export function average(values: Float64Array, wraps: boolean): number {
  const mean = (of: (v: number) => number): number => values.reduce((sum, v) => sum + of(v), 0) / values.length;
  if (!wraps) return mean((v) => v);
  const radians = Math.PI / 180, sin = mean((v) => Math.sin(v * radians)), cos = mean((v) => Math.cos(v * radians));
  return Math.hypot(sin, cos) < 1e-9 ? NaN : Math.round((Math.atan2(sin, cos) / radians) * 1e9) / 1e9 + 0;
}
