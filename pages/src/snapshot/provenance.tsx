// Where a snapshot came from, and what was checked.
import type { VNode } from "preact";
import { Card, useMore } from "../lib/parts";
import type { Clock, Picture, Skip } from "../lib/types";
import { between, capital, count, duration, number, numbered, place, sentence, turbinesAmong, turbinesOf, valueOf, when } from "../lib/words";
import { clockOffset, kindOf, sensorsOf, spanIn } from "./streams";

function causeCheck({ alert, derived, missing = [], provenance }: Picture): string {
  const unproved = new Set(missing.filter((m) => m.stream.startsWith("step")).map((m) => m.stream)).size;
  if (alert.by_hand) return `Nothing is calculated in a ${alert.by_hand.reason ? "linked snapshot" : "snapshot by hand"}.`;
  if (provenance.trends) {
    const { sensors, turbines, since, until } = provenance.trends, again = provenance.recomputed_value;
    const outcome = again === undefined ? "Headquarters checks its value as it saves the record." : `Calculated again from those at headquarters, its value ${again === alert.value ? "is the same" : "differs"}.`;
    return `Its causes are not the samples here, but the ten-minute trends of ${sensors.join(", ")} on ${count(turbines.length, "turbine")}, from ${when(since)} to ${when(until)} UTC. ${outcome}`;
  }
  if (!derived.length) return "The rule calculates nothing: it tests the samples as they were sent.";
  if (unproved) return `Part of ${unproved} of the ${count(derived.length, "calculated stream")} can't be proved from the samples here, and is left out.`;
  if (provenance.seals?.some((s) => s.rebuilt)) return "Every step was calculated from the samples here. After a failover the farm had no checksum for some, so those could not be compared.";
  return "Passed. Every step was calculated again from the samples here, and matches the farm's checksum.";
}

/** Names input that a rule did without. Turbines that lack the same are one line. */
function Skips({ picture: p, skips, lead }: { picture: Picture; skips: Skip[]; lead: string }): VNode {
  const [shown, more] = useMore([...Map.groupBy(skips, (s) => `${s.kind} ${!s.unsure} ${spanIn(p, s)}`).values()], 5);
  const line = (alike: Skip[]): string => `${alike[0].unsure ? "It went by an unsure value of" : lead} ${kindOf(p, alike[0].kind)?.name ?? "an input"} of ${turbinesOf(p.alert.farm, alike.map((s) => s.turbine))} in some or all of ${spanIn(p, alike[0])}.`;
  return <>{shown.map((alike) => <p>{line(alike)}</p>)}{more}</>;
}

function Clocks({ picture: p }: { picture: Picture }): VNode {
  const [shown, more] = useMore(p.clocks ?? [], 5);
  const sensors = (clock: Clock): string => {
    const runs = clock.sensors?.map((run) => {
      const kind = kindOf(p, run.kind);
      return run.count < kind.count ? `${kind.name} ${numbered("sensor", sensorsOf(run))}` : kind.name;
    });
    if (!runs) return "";
    return runs.length > 5 ? ` (${runs.slice(0, 4).join(", ")} and ${runs.length - 4} more)` : ` (${runs.join(", ")})`;
  };
  if (!shown.length) return <>No offset was applied. </>;
  return <>{shown.map((c) => <p><b>{place(c)}: shifted by {clockOffset(c)}</b>{sensors(c)}, from {spanIn(p, c)}.</p>)}{more}</>;
}

/** The rule that fired, and how the alert stands. */
function Firing({ picture: p }: { picture: Picture }): VNode {
  const { alert: a, provenance: { rule, recomputed_value: recomputed } } = p;
  const differs = recomputed !== undefined && number(recomputed) !== number(a.value);
  return (
    <>
      <dt>Rule</dt>
      <dd><a href={`/rules/${rule.id}`}>{rule.name}</a> <span class="quiet">version {rule.version}, catalogue {rule.catalog}</span><pre>{rule.text}</pre></dd>
      <dt>Timing</dt>
      <dd>
        The farm raised it {duration(between(a.time, a.raised))} after the sample
        {a.received && `, and headquarters had it ${duration(between(a.raised, a.received))} later`}.
      </dd>
      <dt>Standing</dt>
      <dd>
        {capital(a.standing ?? "confirmed")}. {a.standing_reason && sentence(a.standing_reason)}
        {differs && <p><b>The {p.provenance.trends ? "trends" : "samples"} here give {valueOf({ ...a, value: recomputed, value_word: undefined })} at the alert's time.</b> The alert had {valueOf(a)}.</p>}
        {a.without && <Skips picture={p} skips={a.without} lead="It was judged without" />}
      </dd>
    </>
  );
}

export function Provenance({ picture: p }: { picture: Picture }) {
  const { alert: a, provenance: { skips }, progress } = p;
  const ownNumbers = p.numbered_by_windsnap ?? [];
  const flawed = progress ? progress.streams - progress.whole : 0;
  return (
    <Card title="Provenance" id="provenance">
      <dl class="facts">
        {!a.by_hand && <Firing picture={p} />}
        {!!progress?.streams && (
          <>
            <dt>Clocks</dt>
            <dd>
              <Clocks picture={p} />
              {p.timing === "not_recorded" ? "How far the times can be trusted was not recorded. " : "Unless marked at the top, clocks seemed right within 2 s. On MQTT and line protocol, so does one that is fast by as long as its gateway held the samples. "}
              Times are each turbine's own. The order between turbines is only as good as their clocks.
            </dd>
            <dt>Gap check</dt>
            <dd>
              {flawed ? `${count(flawed)} of ${count(progress.streams, "stream")} lack samples, as listed at the top.` : `Passed. Sequence numbers rise by one in all ${count(progress.streams, "stream")}${p.unchecked ? " that were checked here" : ""}.`}
              {ownNumbers.length > 0 && ` Some streams of ${turbinesAmong(ownNumbers, a.farm)} came without numbers. Theirs are windsnap's, and hold only within this revision.`}
              {!!p.checked_by_timing?.length && " Some streams are checked only by timing: where times are irregular, a lost sample could hide."}
            </dd>
            <dt>Cause check</dt>
            <dd>
              {causeCheck(p)}
              {skips && <Skips picture={p} skips={skips} lead="The rule went on without" />}
            </dd>
          </>
        )}
        {p.revisions.length > 0 && (
          <>
            <dt>Revisions</dt>
            <dd>{p.revisions.map((r) => <p><a href={`/alerts/${a.id}?revision=${r.revision}`}>{r.revision}</a>: {r.state}, saved at {when(r.saved)} UTC</p>)}</dd>
          </>
        )}
        <dt>{a.by_hand ? "Record" : "Alert"}</dt>
        <dd><code>{a.id}</code></dd>
      </dl>
    </Card>
  );
}
