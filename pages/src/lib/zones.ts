// Instants by the clocks of a time zone. Instants are in seconds since the epoch.
import type { Time } from "./types";
import { clock, day, instant } from "./words";

const formats = new Map<string, Intl.DateTimeFormat>();

function formatOf(timeZone: string): Intl.DateTimeFormat {
  if (!formats.has(timeZone)) formats.set(timeZone, new Intl.DateTimeFormat("en-GB", { timeZone, timeZoneName: "longOffset" }));
  return formats.get(timeZone)!;
}

export function isZone(name?: string | null): name is string {
  try {
    return !!name && !!formatOf(name);
  } catch {
    return false;
  }
}

function offsetAt(seconds: number, zone: string): number {
  const [, sign, hours = 0, minutes = 0] = /GMT([-+])(\d\d):(\d\d)/.exec(formatOf(zone).format(seconds * 1000)) ?? [];
  return (sign === "-" ? -60 : 60) * (60 * Number(hours) + Number(minutes));
}

/** What a zone's clocks show, written as if that were UTC. */
export const onClocks = (seconds: number, zone: string): Time => instant((seconds + offsetAt(seconds, zone)) * 1000);

/** "5 Jan 2027 16:00". */
export const moment = (seconds: number, zone: string): string => `${day(onClocks(seconds, zone))} ${clock(onClocks(seconds, zone)).slice(0, 5)}`;

/** The first instant of a day such as 2027-01-05, or of one so many after it. Some zones move their clocks at midnight. */
export function startOfDay(date: string, zone: string, later = 0): number {
  const midnight = Date.parse(date) / 1000 + later * 86_400;
  const starts = [-86_400, 86_400].map((away) => midnight - offsetAt(midnight + away, zone));
  return Math.min(...starts.filter((t) => t + offsetAt(t, zone) >= midnight));
}
