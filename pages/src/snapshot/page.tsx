// The Snapshot page: one alert's picture, from the headline and its verdict down to the export.
import { useEffect } from "preact/hooks";
import { Condition, Late, Notes, StandingReason } from "../alerts/condition";
import { flood, thatStand } from "../alerts/fold";
import { Handling } from "../alerts/handling";
import { CaseButton, CaseLinks } from "../cases/choose";
import { AskButton } from "../byhand/ask";
import { Asked } from "../byhand/list";
import { MoreOf } from "../byhand/more";
import { EventsBefore } from "../events/before";
import { query, useLoad } from "../lib/api";
import { Card, Problem, SeverityMark, Tag } from "../lib/parts";
import { go, useTitle } from "../lib/router";
import { useSite } from "../lib/site";
import type { Alert, AlertPage, Picture } from "../lib/types";
import { capital, clock, day, millis } from "../lib/words";
import { TrendStrip } from "../trends/strip";
import { useChoices } from "./choices";
import { FaultCourse } from "./course";
import { MovedFirst } from "./departures";
import { CopyLink, Export, GridReport } from "./export";
import { legendColumns } from "./legend";
import { Markers } from "./markers";
import { useOverlays } from "./overlays";
import { Picker, type Choosing } from "./picker";
import { Plot } from "./plot";
import { Provenance } from "./provenance";
import { Sequence } from "./sequence";
import { Status } from "./status";
import { plotOf, triggerPlots, type Choice, type PlotSpec } from "./streams";
import { useTimeline, ZoomBar } from "./timeline";
import { Triage } from "./triage";

const maxMembers = 20_000;
const refreshMs = { pending: 500, collecting: 1000, partial: 3000, complete: 5000 };

const membersPath = (snapshot: string | undefined, limit: number) => snapshot && `/alerts${query({ snapshot, limit })}`;

/** A snapshot's address opens its first alert. */
export function FirstAlert({ snapshot }: { snapshot: string }) {
  const { data, error } = useLoad<AlertPage>(membersPath(snapshot, maxMembers));
  const first = data && thatStand(data.alerts).at(-1);
  useEffect(() => first && go(`/alerts/${first.id}`, true), [first]);
  return <Problem error={data && !first ? new Error(`there is no snapshot ${snapshot} here`) : error} />;
}

function LocalTime({ alert }: { alert: Alert }) {
  const at = new Date(millis(alert.time));
  if (!at.getTimezoneOffset()) return null;
  return <span>{at.toLocaleTimeString("en-GB", { hour: "2-digit", minute: "2-digit", second: "2-digit", fractionalSecondDigits: 3, timeZoneName: "short" })}</span>;
}

/** A plot with neighbours is tall enough for its whole legend, so that no turbine is out of sight. */
function heightOf(c: Choice, spec: PlotSpec): number {
  const headingPx = 48, rowPx = 17, medianRows = 2;
  if (c.neighbours) return Math.max(124, headingPx + rowPx * (Math.ceil(spec.lines.length / legendColumns(spec)) + (spec.peers ? medianRows : 0)));
  return c.sensors.length > 6 ? 124 : 80;
}

function Plots({ picture, choices, choose }: Choosing) {
  const timeline = useTimeline(picture), overlays = useOverlays(picture, useSite().atHQ);
  return (
    <section class="card plots" aria-label="Plots">
      <ZoomBar timeline={timeline} />
      {triggerPlots(picture).map((spec, i) => <Plot key={`${spec.title} ${spec.unit}`} spec={spec} timeline={timeline} overlays={overlays} height={i ? 120 : 210} />)}
      {choices.map((c) => (
        <Plot
          key={[c.farm, c.turbine, c.kind].join()} spec={plotOf(picture, c)} timeline={timeline} overlays={overlays}
          height={heightOf(c, plotOf(picture, c))} remove={() => choose(choices.filter((other) => other !== c))}
        />
      ))}
      {overlays.controls}
    </section>
  );
}

function Snapshot({ picture, reload }: { picture: Picture; reload(): void }) {
  const { operates, atHQ } = useSite();
  const { alert } = picture;
  const [choices, choose] = useChoices(picture);
  // The first few members tell a storm from a lone alert, long before all of a storm's have come.
  const few = useLoad<AlertPage>(membersPath(alert.snapshot, flood), { every: alert.saved ? 10_000 : 2000, version: alert.saved });
  const storm = !!few.data?.next;
  const all = useLoad<AlertPage>(storm ? membersPath(alert.snapshot, maxMembers) : undefined, { every: alert.saved ? 60_000 : 10_000, version: alert.saved });
  const members = storm ? all : few;
  const sequence = members.data?.alerts.length
    ? <Sequence members={members.data.alerts} cut={!!members.data.next} current={alert.id} />
    : storm && <Card title="Sequence of events"><Problem error={members.error} /><div class="overview waiting" /></Card>;
  return (
    <article class="snapshot">
      <header class="headline">
        <h1>{picture.headline}</h1>
        <div class="meta">
          <p>
            {alert.by_hand?.reason ? <Tag>Linked</Tag> : <SeverityMark severity={alert.severity} />}
            <span>{day(alert.time)}, {clock(alert.time, true)} UTC</span>
            <LocalTime alert={alert} />
            <span>Snapshot <code>{alert.snapshot ?? "not yet numbered"}</code></span>
            {alert.by_hand ? <Asked alert={alert} asked={alert.by_hand} /> : <><Condition alerts={[alert]} /><Late alert={alert} /></>}
            {alert.review?.verdict && <Tag tone="busy">{capital(alert.review.verdict)}</Tag>}
            <CaseLinks alerts={[alert]} />
            <MoreOf alert={alert} />
          </p>
          <div class="buttons">
            {operates && !alert.by_hand && <Handling alerts={[alert]} done={reload} />}
            <CaseButton alerts={[alert]} />
            <AskButton of={picture} />
            <CopyLink />
            {atHQ && <GridReport picture={picture} />}
            {!picture.at_hq && <a class="button" href="#export">Export</a>}
          </div>
        </div>
        {alert.message && <p class="instruction">{alert.message}</p>}
        {alert.by_hand?.note && <p class="instruction">{alert.by_hand.note}</p>}
        <StandingReason alert={alert} />
        <Notes alerts={[alert]} />
      </header>
      {atHQ && <Triage alert={alert} saved={reload} />}
      <Status picture={picture} />
      {storm && sequence}
      <FaultCourse picture={picture} />
      <TrendStrip picture={picture} />
      {!picture.at_hq && <Plots picture={picture} choices={choices} choose={choose} />}
      {atHQ && !!alert.revision && <MovedFirst picture={picture} choices={choices} choose={choose} />}
      {!storm && !alert.by_hand && sequence}
      <EventsBefore picture={picture} />
      {!picture.at_hq && <Picker picture={picture} choices={choices} choose={choose} />}
      <Provenance picture={picture} />
      <Markers picture={picture} />
      {!picture.at_hq && <Export picture={picture} shared={(few.data?.alerts.length ?? 0) > 1} />}
    </article>
  );
}

export function SnapshotPage({ id, search }: { id: string; search: URLSearchParams }) {
  const path = `/alerts/${id}/snapshot${query({ quick: "true", revision: search.get("revision") ?? "" })}`;
  const { data, error, reload } = useLoad<Picture>(path, { every: (p) => refreshMs[p.alert.state] });
  useTitle(data?.headline ?? "Snapshot");
  return <><Problem error={error} />{data && <Snapshot picture={data} reload={reload} />}</>;
}
