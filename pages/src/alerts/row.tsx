// One row of the Alerts page: an alert, or a flood.
import type { VNode } from "preact";
import { CaseButton, CaseLinks } from "../cases/choose";
import { query, useLoad } from "../lib/api";
import { Problem, SeverityMark, Twisty, useAction, useMore } from "../lib/parts";
import { useSite } from "../lib/site";
import type { Alert, Picture, State } from "../lib/types";
import { between, clock, count, duration, place, reading, ruleName, turbinesOf, valueOf, what, when, within } from "../lib/words";
import { addressOf, currentSearch } from "./address";
import { Condition, Late, Notes, notesOf, SnapshotState, StandingReason } from "./condition";
import { isNews, type Row, thatStand } from "./fold";
import { changeAlerts, Handling } from "./handling";
import { rank } from "./live";
import { ReviewDialog, Reviews } from "./review";
import { tied } from "./ties";

/** A withdrawn alert's value has been disproved. */
const Value = ({ alert: a }: { alert: Alert }): VNode => (a.standing === "withdrawn" ? <s class="quiet">{valueOf(a)}</s> : <>{valueOf(a)}<Outcome alert={a} /></>);

/** What has become of a slow fault's value since. */
const Outcome = ({ alert: { worst, latest, active, unit } }: { alert: Alert }): VNode => (
  <>
    {worst && <p class="quiet nowrap" title={`At ${when(worst.time)} UTC`}>worst {reading(worst.value, unit)}</p>}
    {latest && active && <p class="quiet nowrap">{reading(latest.value, unit)} at {when(latest.time)}</p>}
  </>
);

function Members({ row }: { row: Row }) {
  const [shown, more] = useMore(row, 10);
  return (
    <div>
      <table class="inner">
        <tbody>
          {shown.map((a) => (
            <tr key={a.id}>
              <td>{clock(a.time, true)}</td>
              <td><a href={addressOf(a)}>{place(a)}</a></td>
              <td>{what(a)}<StandingReason alert={a} /></td>
              <td class="num"><Value alert={a} /></td>
              <td><Condition alerts={[a]} /></td>
              <td><SnapshotState state={a.state} farm={a.farm} /></td>
            </tr>
          ))}
        </tbody>
      </table>
      {more}
    </div>
  );
}

function Detail({ row, changed }: { row: Row; changed(): void }) {
  const { operates, atHQ, showDialog } = useSite();
  const [first] = thatStand(row);
  const picture = useLoad<Picture>(atHQ && first.snapshot ? `/alerts/${first.id}/snapshot` : undefined).data;
  return (
    <div class="alert-detail stack">
      <div class="buttons">
        {operates && <Handling alerts={row} done={changed} />}
        {operates && atHQ && <button onClick={() => showDialog(<ReviewDialog alerts={row} />)}>Verdict…</button>}
        <a class="button" href={`/rules/${first.rule}`}>Open the rule</a>
        <span class="wide">{picture?.headline}</span>
      </div>
      <Notes alerts={row} />
      <Reviews alerts={row} />
      {row.length > 1 && <Members row={row} />}
    </div>
  );
}

function Verdicts({ row }: { row: Row }): VNode {
  const judged = Map.groupBy(row.filter((a) => a.review?.verdict), (a) => a.review!.verdict);
  return <>{[...judged].map(([verdict, some]) => <p key={verdict} class="quiet nowrap">{verdict}{some.length < row.length && `: ${count(some.length)}`}</p>)}</>;
}

const worstState = (row: Row) => (["pending", "collecting", "partial", "complete"] as State[]).find((state) => row.some((a) => a.state === state))!;

function floodPlace(row: Row): string {
  const turbines = new Set(thatStand(row).flatMap((a) => a.turbine ?? []));
  return `Farm ${row[0].farm}${turbines.size ? `, ${turbines.size > 2 ? count(turbines.size, "turbine") : turbinesOf(row[0].farm, turbines)}` : ""}`;
}

const gravest = (alerts: Alert[]): Alert => thatStand(alerts).reduce((a, b) => (rank[b.severity] > rank[a.severity] ? b : a));

/** Gives each rule of a shared row a line, so that none of them, and no instruction, is lost behind the first. */
function RulesOfFlood({ byRule }: { byRule: Row[] }): VNode {
  const stands = (some: Row): number => Number(some.some((a) => a.active));
  const [shown, more] = useMore(byRule.toSorted((a, b) => stands(b) - stands(a) || rank[gravest(b).severity] - rank[gravest(a).severity]), 5);
  return (
    <>
      {shown.map((some) => {
        const worst = gravest(some), active = some.filter((a) => a.active).length;
        return (
          <div key={worst.rule}>
            <SeverityMark severity={worst.severity} /> <a href={addressOf(worst)}>{ruleName(worst)}</a>{" "}
            <span class="quiet">{floodPlace(some)}: {valueOf(worst)}, {count(active)} of {count(some.length)} active</span>
            {worst.message && <p class="instruction">{worst.message}</p>}
          </div>
        );
      })}
      {more}
    </>
  );
}

/** A row's words, which say so where it may be only part of a flood. */
function wordsOf(row: Row, narrowed: boolean): Record<"size" | "first" | "seen", string> {
  const standing = thatStand(row);
  const first = standing.some((a) => tied(standing[0], a, between(standing[0].time, a.time))) ? "Tied for first" : "First";
  const size = `${row.cut ? "at least " : ""}${count(row.length, narrowed ? "matching alert" : "alert")}`;
  const seers = [...new Set(row.flatMap((a) => a.ack?.by ?? []))].join(", ");
  const isPart = row.length > 1 && (row.cut || narrowed);
  return { size, first: isPart ? `${first} of these` : first, seen: isPart ? `These were seen by ${seers}` : `Seen by ${seers}` };
}

export interface RowOptions {
  /** The search may have left out some of a flood. */
  narrowed: boolean;
  /** The first alerts of the rows that are open. The page keeps them, since a row moves to another list as it clears. */
  opened: string[];
  setOpened(ids: string[]): void;
  changed(): void;
}

export function AlertRow({ row, narrowed, opened, setOpened, changed }: RowOptions & { row: Row }) {
  const { operates } = useSite();
  const open = opened.includes(row[0].id);
  const toggle = (): void => setOpened(open ? opened.filter((id) => id !== row[0].id) : [...opened, row[0].id]);
  const { busy, error, run } = useAction();
  const standing = thatStand(row);
  const first = standing[0], flood = row.length > 1;
  const address = addressOf(first, row.at(-1) !== first && query(currentSearch()) ? row.at(-1) : undefined);
  const worst = gravest(row);
  const unacked = row.filter((a) => !a.ack);
  const byRule = [...Map.groupBy(row, (a) => a.rule).values()];
  const rules = byRule.map((some) => ruleName(some[0])).join(", ");
  const subject = (first.value_name ?? first.sensor_name) && what(first);
  const words = wordsOf(row, narrowed);
  const lastNote = notesOf(row).findLast((n) => n.note);
  return (
    <tbody class={`alert-row ${worst.severity} ${row.some(isNews) ? "new" : ""}`}>
      <tr>
        <td class="nowrap"><Twisty open={open} label="Details" toggle={toggle} /> <SeverityMark severity={worst.severity} /></td>
        <td>{when(first.time)}<div><Late alert={first} /></div></td>
        <td><a href={address}>{flood ? floodPlace(row) : place(first)}</a></td>
        <td class="what">
          <a href={address}>{flood && `Flood of ${words.size}: `}{rules}</a>
          {flood
            ? <p class="quiet">In {duration(between(first.time, standing.at(-1)!.time))}. {words.first}: {within(first)}{subject && `, ${subject}`}</p>
            : subject && <p class="quiet">{subject}</p>}
          {!flood && <StandingReason alert={first} />}
          {byRule.length > 1 ? <RulesOfFlood byRule={byRule} /> : first.message && <p class="instruction">{first.message}</p>}
          {lastNote && !open && <p><span class="quiet">{lastNote.by}: </span><q>{lastNote.note}</q></p>}
          <CaseLinks alerts={row} />
          <Problem error={error} />
        </td>
        <td class="num" title={flood ? `Of the first of its gravest alerts, on ${within(worst)}` : undefined}><Value alert={worst} /></td>
        <td><Condition alerts={row} /></td>
        <td><SnapshotState state={worstState(row)} farm={first.farm} /><Verdicts row={row} /></td>
        <td class="num">
          {!unacked.length ? <span class="quiet">{words.seen}</span>
            : operates ? <button class="small" disabled={busy} onClick={() => run(() => changeAlerts("POST", "ack", unacked))}>Acknowledge{flood && ` ${count(unacked.length)}`}</button>
            : "Not acknowledged"}
          <CaseButton alerts={row} small />
        </td>
      </tr>
      {open && <tr class="detail"><td colSpan={8}><Detail row={row} changed={changed} /></td></tr>}
    </tbody>
  );
}
