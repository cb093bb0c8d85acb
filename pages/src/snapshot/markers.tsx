// The way that a snapshot's markers took: each stage, its machine, the times, and the positions that they fixed.
import type { VNode } from "preact";
import { Card, Tag, useMore } from "../lib/parts";
import type { Channel, Passage, Picture, Position, Seal, Time } from "../lib/types";
import { between, capital, count, numbered, offset, place } from "../lib/words";
import { kindOf, parse, sensorsOf, spanIn, zeroName } from "./streams";

/** More than this many of a channel's positions or holes are counted, and not listed. */
const few = 4;

/** The incarnations that the farm gives where a protocol has no sequence numbers. */
const ownIncarnations: Record<number, string> = { 4294967295: "windsnap's numbers", 4294967294: "windsnap's numbers, sent over filled times" };

const fromAlert = (p: Picture, t?: Time): string => (t ? offset(between(p.alert.time, t), 3) : "–");

/** A step may have run on many machines. Their list wraps between names, and never inside one. */
const Machines = ({ names = "" }: { names?: string }): VNode => <>{names.split(" ").map((name) => <><span class="nowrap">{name}</span> </>)}</>;

/** The cells for where and when markers passed. A stage that moved, or recorded again, has a line for each time. */
function Passages({ picture: p, passages }: { picture: Picture; passages: (Passage & { span: string })[] }): VNode {
  if (!passages.length) return <td colSpan={4} class="quiet">No marker is recorded.</td>;
  return (
    <>
      <td>{passages.map((m) => <p title={`Edition ${m.edition ?? 0}`}><Machines names={m.by} /></p>)}</td>
      <td class="num">{passages.map((m) => <p>{fromAlert(p, m.opened)}</p>)}</td>
      <td class="num">{passages.map((m) => <p>{fromAlert(p, m.closed)}</p>)}</td>
      <td class="nowrap">{passages.map((m) => <p>{m.span}</p>)}</td>
    </>
  );
}

function positionWords(p: Picture, channel: Channel, at: Position): string {
  const some = at.count < kindOf(p, channel.kind).count ? `${numbered("sensor", sensorsOf(at))}: ` : "";
  return `${some}${at.first} to ${at.last} (${ownIncarnations[at.incarnation] ?? `incarnation ${at.incarnation}`})`;
}

function SourceRow({ picture: p, channel }: { picture: Picture; channel: Channel }): VNode {
  const positions = channel.positions ?? [], holes = channel.holes ?? [];
  const passages = (channel.markers ?? []).map((m) => ({ ...m, span: spanIn(p, m) }));
  return (
    <tr>
      <td>{capital(channel.name)} <span class="quiet">{place(channel)}</span> {channel.cause && <Tag>Input</Tag>}</td>
      <Passages picture={p} passages={passages} />
      <td>
        {positions.slice(0, few).map((at) => <p>{positionWords(p, channel, at)}</p>)}
        {positions.length > few && <p class="quiet">and {count(positions.length - few)} more</p>}
        {holes.length > 0 && <p class="problem">{holes.length > few ? count(holes.length, "hole") : `Without ${holes.map((hole) => spanIn(p, hole)).join(", ")}`}</p>}
      </td>
      <td><code class="quiet">{channel.digest}</code></td>
    </tr>
  );
}

function StepRow({ picture: p, seal }: { picture: Picture; seal: Seal }): VNode {
  const text = p.derived.find((d) => parse(d.stream).step === seal.step)?.text;
  const passages = seal.by ? [{ ...seal, span: `to ${offset(between(p.alert.time, seal.through))}` }] : [];
  return (
    <tr>
      <td>Step {seal.step} <code>{text}</code></td>
      <Passages picture={p} passages={passages} />
      <td class="quiet">Calculated from the inputs</td>
      <td><code class="quiet">{seal.rebuilt ? "none" : seal.sum}</code></td>
    </tr>
  );
}

export function Markers({ picture: p }: { picture: Picture }): VNode | null {
  const { channels = [], channels_omitted: omitted, seals = [] } = p.provenance;
  const source = (channel: Channel): VNode => <SourceRow picture={p} channel={channel} />;
  const [inputs, moreInputs] = useMore(channels.filter((c) => c.cause), 6, 50);
  const [related, moreRelated] = useMore(channels.filter((c) => !c.cause), 4, 50);
  if (!channels.length && !seals.length) return null;
  return (
    <Card title="The markers' way" id="markers" aside={`${p.alert.by_hand ? "" : "From the rule's inputs through its steps, then the related streams. "}Times are from the ${zeroName(p)}.`}>
      <table>
        <thead>
          <tr><th>Stage</th><th>Machine</th><th class="num">Opened</th><th class="num">Closed</th><th>Recorded</th><th>Sequence numbers</th><th>Checksum</th></tr>
        </thead>
        <tbody>
          {inputs.map(source)}
          {moreInputs && <tr><td colSpan={7}>{moreInputs}</td></tr>}
          {seals.map((seal) => <StepRow picture={p} seal={seal} />)}
          {related.map(source)}
        </tbody>
      </table>
      {moreRelated || (omitted && <p class="lead quiet">Not listed: {count(omitted, "more channel")}.</p>)}
    </Card>
  );
}
