// Which alerts can't be put in order.
import type { Alert } from "../lib/types";

/** How far apart turbines' clocks are taken to be, in seconds, until someone chooses otherwise. */
export const usualClockError = 0.01;

/** Whether two alerts that are some seconds apart are tied. A turbine's own alerts share a clock. */
export function tied(a: Alert, b: Alert, seconds: number, clockError = usualClockError): boolean {
  return a !== b && Math.abs(seconds) <= (a.turbine === b.turbine ? 0 : clockError);
}
