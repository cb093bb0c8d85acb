// Where a snapshot came from, and what was checked.
import { Card } from "../lib/parts";
import type { Picture } from "../lib/types";
import { between, count, duration, offset, place, when } from "../lib/words";
import { kindOf, spanIn } from "./streams";

function causeCheck({ derived, missing = [] }: Picture): string {
  const unproved = new Set(missing.filter((m) => m.stream.startsWith("step")).map((m) => m.stream)).size;
  if (!derived.length) return "The rule calculates nothing: it tests the samples as they were sent.";
  if (unproved) return `Part of ${unproved} of the ${count(derived.length, "calculated stream")} can't be proved from the samples here, and is left out.`;
  return "Passed. Every step was calculated again from the samples here, and matches the farm's checksum.";
}

export function Provenance({ picture: p }: { picture: Picture }) {
  const { alert: a, provenance: { rule, seals, skips }, progress } = p;
  const flawed = progress ? progress.streams - progress.whole : 0;
  return (
    <Card title="Provenance" id="provenance">
      <dl class="facts">
        <dt>Rule</dt>
        <dd><a href={`/rules/${rule.id}`}>{rule.name}</a> <span class="quiet">version {rule.version}, catalogue {rule.catalog}</span><pre>{rule.text}</pre></dd>
        <dt>Timing</dt>
        <dd>
          The farm raised it {duration(between(a.time, a.raised))} after the sample
          {a.received && `, and headquarters had it ${duration(between(a.raised, a.received))} later`}.
        </dd>
        {progress && (
          <>
            <dt>Clocks</dt>
            <dd>
              {p.clocks?.map((c) => <p><b>{place(c)}: corrected by {offset(Number(c.offset_ns) / 1e9)}</b>, from {spanIn(p, c)}.</p>) ?? "No clock needed correcting. "}
              Times are each turbine's own. An error of under 2 s is not corrected, so the order between turbines is only as good as their clocks.
            </dd>
            <dt>Gap check</dt>
            <dd>{flawed ? `${count(flawed)} of ${count(progress.streams, "stream")} lack samples, as listed at the top.` : `Passed. Sequence numbers rise by one in all ${count(progress.streams, "stream")}${p.unchecked ? " that were checked here" : ""}.`}</dd>
            <dt>Cause check</dt>
            <dd>
              {causeCheck(p)} {seals?.map((s) => <code class="quiet">step {s.step}: {s.sum} </code>)}
              {skips?.map((s) => <p>The rule went on without {kindOf(p, s.kind)?.name ?? "an input"} of turbine {s.turbine} from {spanIn(p, s)}.</p>)}
            </dd>
          </>
        )}
        {p.revisions.length > 0 && (
          <>
            <dt>Revisions</dt>
            <dd>{p.revisions.map((r) => <p><a href={`/alerts/${a.id}?revision=${r.revision}`}>{r.revision}</a>: {r.state}, saved at {when(r.saved)} UTC</p>)}</dd>
          </>
        )}
        <dt>Alert</dt>
        <dd><code>{a.id}</code></dd>
      </dl>
    </Card>
  );
}
