// Why the plots of a silence may have no gap.
import type { VNode } from "preact";
import { useLoad } from "../lib/api";
import type { Picture, Series } from "../lib/types";
import { duration } from "../lib/words";
import { arrival, plotPath } from "./streams";

/** How far a sample's time may be ahead of its arrival, in seconds. */
const clockError = 2;
const mostStreams = 64;

/** A silence is judged by arrivals, so any sample with a time inside it came afterwards. */
export function CameLate({ picture: p }: { picture: Picture }): VNode | null {
  const { alert: a, trigger } = p, seconds = Number(a.value);
  const from = -Math.max(seconds - clockError, seconds / 2);
  const isSilence = a.silent && a.standing !== "withdrawn" && !p.at_hq && trigger.inputs.length > 0;
  const { data } = useLoad<Series[]>(isSilence ? plotPath(p, trigger.inputs.slice(0, mostStreams), [from, 0], 1) : undefined, { keep: true, version: arrival(p) });
  if (!isSilence || !data?.some((series) => series.count > 0)) return null;
  return <p class="reason"><b>These samples came late.</b> Nothing had arrived for {duration(seconds)} when the alert was raised. The gateway sent them afterwards, and the plot marks that span.</p>;
}
