// Numbers, times and places as people read them. Every time is UTC.
import { isStation, turbineName } from "./names";
import type { Alert, Float, Time } from "./types";

const grouped = new Intl.NumberFormat("en-GB");

/** "1 turbine", "1,260 turbines". */
export const count = (n: number, noun = "") => grouped.format(n) + (noun && ` ${noun}${n === 1 ? "" : "s"}`);

export const capital = (text: string) => text.charAt(0).toUpperCase() + text.slice(1);

/** Ends a message with a full stop, and starts it with a capital unless it starts with a machine's name. */
export const sentence = (text: string) => text.replace(/^[a-z]+ /, capital).replace(/[^.?!]$/, "$&.");

/** Rounds to some digits, but never a whole one: a fault code or a counter must keep them all. */
export function number(value: Float, digits = 6): string {
  if (value === "NaN") return "unknown";
  const whole = String(Math.trunc(Math.abs(Number(value)))).length;
  return String(Number(Number(value).toPrecision(Math.max(digits, whole))));
}

export const reading = (value: Float, unit?: string): string => number(value) + (unit && value !== "NaN" ? ` ${unit}` : "");

export function bytes(n: number): string {
  const power = Math.min(4, Math.floor(Math.log10(Math.max(1, n)) / 3));
  return `${number(n / 1000 ** power, 3)} ${["B", "kB", "MB", "GB", "TB"][power]}`;
}

export function duration(seconds: number): string {
  const size = Math.abs(seconds);
  if (size < 1) return `${Math.round(seconds * 1000)} ms`;
  if (size < 10) return `${number(seconds, 2)} s`;
  if (size < 120) return `${Math.round(seconds)} s`;
  if (size < 600) return `${number(seconds / 60, 2)} min`;
  if (size < 7200) return `${Math.round(seconds / 60)} min`;
  if (size < 172_800) return `${number(seconds / 3600, 2)} h`;
  return `${Math.round(seconds / 86_400)} days`;
}

/** Seconds from one instant to another, to the nanosecond if they are close. */
export function between(from: Time, to: Time): number {
  const whole = (t: Time) => Date.parse(`${t.slice(0, 19)}Z`) / 1000;
  return whole(to) - whole(from) + (Number(to.slice(20, 29)) - Number(from.slice(20, 29))) / 1e9;
}

export const instant = (ms: number): Time => new Date(ms).toISOString().replace("Z", "000000Z");
export const millis = (t: Time) => Date.parse(`${t.slice(0, 23)}Z`);

/** "+1.25 s", "−30 s". */
export function offset(seconds: number, decimals?: number): string {
  const size = decimals === undefined ? String(Number(Math.abs(seconds).toFixed(3))) : Math.abs(seconds).toFixed(decimals);
  return `${Number(size) === 0 ? "" : seconds < 0 ? "−" : "+"}${size} s`;
}

export const clock = (t: Time, ms = false) => t.slice(11, ms ? 23 : 19);

export const day = (t: Time) => `${Number(t.slice(8, 10))} ${"JanFebMarAprMayJunJulAugSepOctNovDec".slice(3 * Number(t.slice(5, 7)) - 3).slice(0, 3)} ${t.slice(0, 4)}`;

/** The time of day, with the day unless it is today. */
export const when = (t: Time) => (t.startsWith(instant(Date.now()).slice(0, 10)) ? clock(t) : `${day(t)} ${clock(t)}`);

/** "turbine 4", "turbines 1–3, 7". A run is followed by the names of its ends, if nameOf gives any. */
export function numbered(noun: string, numbers: Iterable<number>, nameOf?: (n: number) => string | undefined): string {
  const sorted = [...new Set(numbers)].sort((a, b) => a - b);
  const runs: string[] = [];
  for (let i = 0, last = 0; i < sorted.length; i = ++last) {
    while (sorted[last + 1] === sorted[last] + 1) last++;
    const ends = last > i ? [sorted[i], sorted[last]] : [sorted[i]];
    const names = ends.some((n) => nameOf?.(n)) ? ` (${ends.map((n) => nameOf!(n) ?? n).join(" to ")})` : "";
    runs.push(ends.join("–") + names);
  }
  return `${noun}${sorted.length === 1 ? "" : "s"} ${runs.join(", ")}`;
}

/** "turbine 41 (HOT_T41)", "turbines 1–3, 7, met mast". */
export function turbinesOf(farm: number | undefined, ids: Iterable<number>): string {
  const { stations = [], turbines = [] } = Object.groupBy(new Set(ids), (id) => (isStation(farm, id) ? "stations" : "turbines"));
  const own = turbines.length || !stations.length ? [numbered("turbine", turbines, (id) => turbineName(farm, id))] : [];
  return [...own, ...stations.map((id) => turbineName(farm, id))].join(", ");
}

/** The same for turbines that may be on several farms. The farm home goes without saying. */
export function turbinesAmong(places: { farm: number; turbine: number }[], home: number): string {
  const byFarm = [...Map.groupBy(places, (at) => at.farm)];
  return byFarm.map(([farm, some]) => turbinesOf(farm, some.map((at) => at.turbine)) + (farm === home ? "" : ` of farm ${farm}`)).join(" and ");
}

/** "HOT_T41" or "T41", where there is little room. */
export const shortTurbine = (farm: number, id: number): string => turbineName(farm, id) ?? `T${id}`;

interface Where { farm?: number; feeder?: number; turbine?: number }

const partsOf = (at: Where): string[] => [at.feeder && `feeder ${at.feeder}`, at.turbine && turbinesOf(at.farm, [at.turbine])].filter((part) => typeof part === "string");

/** "farm 3, turbine 41". */
export const placeWords = (at: Where): string => [...(at.farm ? [`farm ${at.farm}`] : []), ...partsOf(at)].join(", ");

export const place = (at: Where): string => capital(placeWords(at));

/** "turbine 41", where the farm goes without saying. */
export const within = (at: Where): string => partsOf(at).join(", ") || "the whole farm";

export const ruleName = (a: Alert) => a.rule_name ?? `Rule ${a.rule}`;

/** What an alert's value is of, such as a sensor's difference from the farm. */
export const what = (a: Alert): string => (a.silent ? a.value_name?.replace(/ for$/, "") : a.value_name) ?? a.sensor_name ?? ruleName(a);

export const valueOf = (a: Alert): string => (a.value_word ? `${number(a.value)} (${a.value_word})` : reading(a.value, a.unit));

/** Writes an axis's values in 7 characters each, which is all the room that it has. A label is exact, or its lost start is marked. */
export function axisLabels(values: number[]): string[] {
  const room = 7, plain = values.map((v) => number(v, 10));
  const powers = plain.map((text) => (Number(text) ? Number(text).toExponential().replace("+", "") : text));
  const fitting = [plain, powers].find((labels) => labels.every((label) => label.length <= room));
  return fitting ?? plain.map((label) => (label.length > room ? `…${label.slice(2 - room)}` : label));
}
