// What is wrong in the fleet, and what to do: the banner of every page, and the list.
import type { VNode } from "preact";
import { ByFarm } from "./lib/byfarm";
import { Card, Tag } from "./lib/parts";
import { useSite } from "./lib/site";
import type { Outage } from "./lib/types";
import { between, duration, numbered, when } from "./lib/words";

const tones = { stopped: "bad", doubt: "bad", warning: "warn" } as const;

function placesOf(outages: Outage[]): string {
  const farms = outages.flatMap((o) => o.farm ?? []);
  return [farms.length && numbered("farm", farms), outages.some((o) => !o.farm) && "headquarters"].filter(Boolean).join(" and ");
}

/** One place's troubles are spelled out. With more, each kind is named with all its places, so that none hides another. */
export function OutageBanner({ outages }: { outages: Outage[] }): VNode {
  const { atHQ } = useSite(), [first] = outages, spelled = 2;
  const isOnePlace = outages.every((o) => o.farm === first.farm);
  const kinds = [...Map.groupBy(outages.slice(isOnePlace ? spelled : 0), (o) => o.title)];
  return (
    <p class={`banner ${first.level === "stopped" ? "dead" : ""}`} role="status">
      {isOnePlace && `${atHQ && first.farm ? `Farm ${first.farm}: ` : ""}${outages.slice(0, spelled).map((o) => o.what).join(" ")} `}
      {isOnePlace && kinds.length > 0 && "Also: "}
      {kinds.map(([title, some]) => <span key={title}><b>{title}</b>{isOnePlace ? "" : `: ${placesOf(some)}`}. </span>)}
      <a href="/handover">What to do</a>
    </p>
  );
}

export function Outages({ outages, now }: { outages: Outage[]; now: string }): VNode {
  const cells = (o: Outage): VNode => (
    <>
      <td><Tag tone={tones[o.level]}>{o.title}</Tag>{o.since && <p class="quiet">Since {when(o.since)} UTC, {duration(Math.max(1, between(o.since, now)))}</p>}</td>
      <td>{o.what}<p class="instruction"><b>Next:</b> {o.next}</p></td>
    </>
  );
  return (
    <Card title="Outages" id="outages">
      {outages.length === 0 && <p class="empty">None.</p>}
      <ByFarm items={outages} farmOf={(o) => o.farm} none="Headquarters" first={3} cells={cells} />
    </Card>
  );
}
