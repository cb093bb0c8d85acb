// The Fleet page: links, backlog and machines.
import type { ComponentChildren, VNode } from "preact";
import { useState } from "preact/hooks";
import { Card, Meter, Tag, Twisty } from "./lib/parts";
import { useTitle } from "./lib/router";
import { useSite } from "./lib/site";
import type { Farm, Fleet, Machine } from "./lib/types";
import { countUnwatched, isWatchedWhole, unwatched } from "./lib/unwatched";
import { between, bytes, capital, count, duration, number, sentence, when } from "./lib/words";
import { Outages } from "./outages";
import { SilentTurbines } from "./sensors";

/** Rules that are this many seconds behind are worth telling everyone about. */
const lagging = 10;

const lagOf = (farm: Farm) => Math.max(0, ...farm.edges.map((m) => m.horizon_lag_s));

const hasOutage = (farm: Farm, fleet: Fleet): boolean => !!fleet.outages?.some((o) => o.farm === farm.id);

const urgency = (farm: Farm, fleet: Fleet): number => ({ no: 3, unknown: 2, yes: Number(hasOutage(farm, fleet) || !isWatchedWhole(farm)) })[farm.alerting];

const alertingTags = { yes: <Tag tone="good">Yes</Tag>, no: <Tag tone="bad">No</Tag>, unknown: <Tag tone="warn">Not known</Tag> };

function Watching({ farm }: { farm: Farm }): VNode {
  if (farm.alerting !== "yes" || isWatchedWhole(farm)) return alertingTags[farm.alerting];
  if (farm.no_rule) return <Tag tone="warn">No rule covers it</Tag>;
  const left = farm.turbines - countUnwatched(farm);
  return <Tag tone="warn">{left > 0 ? `Only ${count(left)} of ${count(farm.turbines, "turbine")}` : "No turbine"}</Tag>;
}

const MachineState = ({ machine: m }: { machine: Machine }) => (
  <><Tag tone={({ live: "good", joining: "busy", down: "bad" } as const)[m.state]}>{capital(m.state)}</Tag> {m.leader && <Tag>Leader</Tag>} <span class="quiet" title={m.release}>{m.release?.split("-")[0]}</span></>
);

const Budget = ({ used, of, warn }: { used: number; of: number; warn?: boolean }) => (
  <td class="nowrap"><Meter share={of ? used / of : 0} tone={warn ? "warn" : "plain"} /> {bytes(used)} <span class="quiet">of {bytes(of)}</span></td>
);

const Lag = ({ seconds }: { seconds: number }) => (seconds >= lagging ? <Tag tone="warn">{duration(seconds)} behind</Tag> : <>{duration(seconds)}</>);

function Edges({ edges }: { edges: Machine[] }) {
  return (
    <table class="inner">
      <thead>
        <tr><th>Machine</th><th>State</th><th class="num">Sensors heard</th><th class="num">Rule lag</th><th class="num">Clock</th><th class="num">In memory</th><th class="num">Processors spare</th><th>Sample log</th><th>Outbox</th></tr>
      </thead>
      <tbody>
        {edges.map((m) => (
          <tr key={m.name}>
            <td><span class="nowrap">{m.name}</span>{m.problems?.map((p) => <p class="problem">{sentence(p)}</p>)}</td>
            <td><MachineState machine={m} /></td>
            {m.state === "down" ? <td colSpan={7} class="quiet">No figures: it does not answer.</td> : (
              <>
                <td class="num">{count(m.sensors_seen)} <span class="quiet">of {count(m.sensors_due)}</span></td>
                <td class="num"><Lag seconds={m.horizon_lag_s} /></td>
                <td class="num">{duration(m.clock_offset_s)}</td>
                <td class="num">{bytes(m.memory_bytes)}</td>
                <td class="num">{m.spare === undefined ? "Not known" : `${Math.round(100 * m.spare)}%`}</td>
                <Budget used={m.hold_bytes} of={m.hold_budget} />
                <Budget used={m.outbox_bytes} of={m.outbox_budget} warn={m.outbox_bytes > 0.8 * m.outbox_budget} />
              </>
            )}
          </tr>
        ))}
      </tbody>
    </table>
  );
}

/** Only a farm's leader can tell how its link is. */
const isLed = (farm: Farm): boolean => farm.edges.some((m) => m.leader && m.state !== "down");

/** Headquarters can't tell a link that is down from a farm that has no leader to use it, and nor can such a farm. */
function LinkState({ farm, fleet }: { farm: Farm; fleet: Fleet }): VNode {
  const { atHQ } = useSite();
  const silence = farm.last_contact && `for ${duration(between(farm.last_contact, fleet.now))}`;
  if (farm.link_up) return <><Tag tone="good">Up</Tag> {farm.link_bits_per_s > 0 && `${number(farm.link_bits_per_s / 1e6, 2)} Mbps`}</>;
  if (atHQ) return <><Tag tone="bad">No contact</Tag> {silence ?? "never heard from"}</>;
  return isLed(farm) ? <><Tag tone="bad">Down</Tag> {silence}</> : <><Tag tone="warn">Not known</Tag> with no leader</>;
}

function EachLink({ farm }: { farm: Farm }): VNode {
  return (
    <>
      {farm.links?.map((link) => (
        <div key={link.name} class="quiet">
          {link.name}{link.metered && " (metered)"}: {link.up ? `${number(link.bits_per_s / 1e6, 2)} Mbps, ${Math.round(link.round_trip_s * 1000)} ms` : <Tag tone="warn">Down</Tag>}
        </div>
      ))}
    </>
  );
}

function FarmRows({ farm, fleet }: { farm: Farm; fleet: Fleet }) {
  const { atHQ } = useSite();
  const [chosen, choose] = useState<boolean>();
  const open = chosen ?? (fleet.farms.length <= 2 || farm.edges.some((m) => m.state === "down" || m.problems));
  const live = farm.edges.filter((m) => m.state === "live").length;
  const old = atHQ && !farm.link_up ? "old" : "";
  const figure = (value: ComponentChildren, zero: string): VNode => <td class={`num ${farm.counted ? "" : "old"}`}>{value || (farm.counted ? zero : "Not known")}</td>;
  // Without its link, a farm can't know what has been changed at headquarters.
  const upToDate = atHQ || farm.link_up ? "Current" : <Tag tone="warn">{isLed(farm) ? "As last heard" : "Not known"}</Tag>;
  return (
    <tbody>
      <tr>
        <td class="nowrap"><Twisty open={open} label={`Machines of farm ${farm.id}`} toggle={() => choose(!open)} /> <b>Farm {farm.id}</b> {farm.name} <span class="quiet">{count(farm.turbines, "turbine")}</span></td>
        <td><Watching farm={farm} /></td>
        <td><LinkState farm={farm} fleet={fleet} /><EachLink farm={farm} /></td>
        <td class={old}>{live < farm.edges.length ? <Tag tone="bad">{live} of {farm.edges.length} live</Tag> : `${live} live`}</td>
        <td class={`num ${old}`}><a href={`/sensors?farm=${farm.id}`} title="See each sensor">{count(farm.sensors_seen)}</a> <span class="quiet">of {count(farm.sensors_due)}</span></td>
        {figure(farm.backlog_bytes && bytes(farm.backlog_bytes), "none")}
        {figure(farm.oldest_unsent && duration(between(farm.oldest_unsent, fleet.now)), "–")}
        {figure(farm.open_cuts && count(farm.open_cuts), "0")}
        {figure(lagOf(farm) && <Lag seconds={lagOf(farm)} />, duration(0))}
        <td>{farm.config >= fleet.config ? upToDate : <Tag tone="warn">Waiting for a change</Tag>}</td>
      </tr>
      {unwatched([farm]).map((reason) => <tr class="sub"><td colSpan={10}><Tag tone="warn">Not watched</Tag> {sentence(reason)}</td></tr>)}
      {farm.headroom && !farm.behind && (open || !farm.headroom.can_lose_edge) && (
        <tr class="sub"><td colSpan={10} class={old}><Tag tone={farm.headroom.can_lose_edge ? "good" : "warn"}>Headroom</Tag> {farm.headroom.words}</td></tr>
      )}
      {farm.silent_turbines && <tr class="sub"><td colSpan={10} class={old}><SilentTurbines farm={farm} /></td></tr>}
      {open && farm.edges.length > 0 && (
        <tr class="detail">
          <td colSpan={10}>
            {old && farm.last_contact && <p class="quiet">As last reported, at {when(farm.last_contact)} UTC.</p>}
            <div class={old}><Edges edges={farm.edges} /></div>
          </td>
        </tr>
      )}
    </tbody>
  );
}

export function FleetPage() {
  useTitle("Fleet");
  const { fleet, atHQ } = useSite();
  if (!fleet) return null;
  const edges = fleet.farms.flatMap((f) => f.edges);
  // The figures of a farm without its link are old, and would pass for good news.
  const heard = fleet.farms.filter((f) => f.link_up || !atHQ);
  const live = heard.flatMap((f) => f.edges).filter((m) => m.state === "live");
  const overAll = (value: number, words: (n: number) => string): string => {
    if (fleet.farms.every((f) => f.counted)) return words(value);
    return value ? `At least ${words(value)}` : "Not known";
  };
  const figure = (label: string, value: string) => <div><dt>{label}</dt><dd>{value}</dd></div>;
  return (
    <>
      <div class="title"><h1>Fleet</h1></div>
      <dl class="card figures">
        {figure("Farms known to be watching", `${fleet.farms.filter((f) => f.alerting === "yes" && isWatchedWhole(f)).length} of ${fleet.farms.length}`)}
        {figure("Links known up", `${fleet.farms.filter((f) => f.link_up).length} of ${fleet.farms.length}`)}
        {figure("Edge machines known live", `${live.length} of ${edges.length}`)}
        {figure("Waiting to be sent", overAll(heard.reduce((sum, f) => sum + f.backlog_bytes, 0), bytes))}
        {figure("Longest rule lag", overAll(Math.max(0, ...heard.map(lagOf)), duration))}
      </dl>
      {fleet.outages && <Outages outages={fleet.outages} now={fleet.now} />}
      {fleet.upgrade && <Card title="Upgrade" id="upgrade"><p class="body">{fleet.upgrade}</p></Card>}
      <Card title="Farms" id="farms" aside="Rule lag is how far the slowest rule is behind the clock. A full sample log is normal: it drops its oldest.">
        <table>
          <thead>
            <tr><th>Farm</th><th>Watching</th><th>Link</th><th>Machines</th><th class="num">Sensors heard</th><th class="num">Backlog</th><th class="num">Oldest unsent</th><th class="num">Open snapshots</th><th class="num">Rule lag</th><th>Rules</th></tr>
          </thead>
          {fleet.farms.toSorted((a, b) => urgency(b, fleet) - urgency(a, fleet)).map((farm) => <FarmRows key={farm.id} farm={farm} fleet={fleet} />)}
        </table>
      </Card>
      {fleet.hq && (
        <Card title="Headquarters">
          <p class="body">{fleet.backed_up ? `The last backup is ${duration(between(fleet.backed_up, fleet.now))} old.` : "There has been no scheduled backup."}</p>
          <table>
            <tbody>
              {fleet.hq.map((m) => (
                <tr key={m.name}><td class="nowrap"><b>{m.name}</b></td><td class="nowrap"><MachineState machine={m} /></td><td class="wide">{m.problems?.map((p) => <p class="problem">{sentence(p)}</p>)}</td></tr>
              ))}
            </tbody>
          </table>
        </Card>
      )}
    </>
  );
}
