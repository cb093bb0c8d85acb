// The week's review of the rules: which are noisy, which have stood for long, and which never fired.
import type { VNode } from "preact";
import { query } from "../lib/api";
import type { Activity, Rule, RuleActivity } from "../lib/types";
import { between, count, duration, instant, placeWords } from "../lib/words";

/** The orders of the list of rules. Each gives a rule's rank, and the highest comes first. */
export const orders: Record<string, { label: string; rank(of?: RuleActivity): number }> = {
  noisiest: { label: "Noisiest first", rank: (of) => of?.alerts ?? 0 },
  standing: { label: "Longest active first", rank: (of) => activeFor(of) },
  quietest: { label: "Quietest first", rank: (of) => -(of?.alerts ?? 0) },
};

const activeFor = (of?: RuleActivity): number => (of?.active_since ? between(of.active_since, instant(Date.now())) : 0);

/** Names the time that the counts cover, which is less than a week if that had too many alerts. */
export const countedOver = (activity: Activity): string => duration(between(activity.since, instant(Date.now())));

export function AlertCounts({ rule, of, since }: { rule: Rule; of?: RuleActivity; since?: string }): VNode {
  if (rule.records) return <>{of && count(of.recordings ?? 0, "recording")}</>;
  if (!of) return <a href={`/alerts?rule=${rule.id}`}>Alerts</a>;
  const top = of.noisiest;
  return (
    <>
      <a href={`/alerts${query({ rule: rule.id, since: of.alerts ? since : "" })}`}>{of.alerts ? count(of.alerts, "alert") : "No alerts"}</a>
      {top && <p class="quiet">{top.alerts === of.alerts ? "all" : count(top.alerts)} on {placeWords(top)}</p>}
      {of.active > 0 && <p><a href={`/alerts?rule=${rule.id}&active=true`}>{count(of.active)} active</a> <span class="quiet">{of.active > 1 ? "for up to" : "for"} {duration(activeFor(of))}</span></p>}
    </>
  );
}
