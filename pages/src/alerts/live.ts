// A search of the alerts that the live feed keeps current.
import { useEffect, useRef, useState } from "preact/hooks";
import { call, prefix, query } from "../lib/api";
import type { Alert, AlertPage, Batch, Severity } from "../lib/types";
import { millis } from "../lib/words";
import { fold, type Row } from "./fold";

/** The parameters of a search, as the API takes them. */
export type Search = Record<string, string>;

export const rank: Record<Severity, number> = { none: 0, warn: 1, alert: 2, critical: 3 };

const tests: Record<string, (a: Alert, want: string) => boolean> = {
  farm: (a, want) => a.farm === Number(want),
  turbine: (a, want) => a.turbine === Number(want),
  rule: (a, want) => a.rule === Number(want),
  snapshot: (a, want) => a.snapshot === want,
  severity: (a, want) => rank[a.severity] >= rank[want as Severity],
  since: (a, want) => millis(a.time) >= Date.parse(want),
  until: (a, want) => millis(a.time) <= Date.parse(want),
  state: (a, want) => a.state === want,
  standing: (a, want) => (a.standing ?? "confirmed") === want,
  active: (a, want) => String(a.active) === want,
  verdict: (a, want) => (a.review?.verdict || "none") === want,
  acked: (a, want) => String(!!a.ack) === want,
  shelved: (a, want) => String(!!a.shelved) === want,
};

/** It takes an alert's rule and catalogue to tell these, so only the API does. */
const subjects = ["code", "component", "words"];

/** Reads a typed value as the API does, since both must find the same alerts. */
function tidy(name: string, typed: string): string {
  const value = typed.trim();
  // A zone's "+" that was not escaped arrives as a space.
  if (name === "since" || name === "until") return value.replaceAll(" ", "+").replace(",", ".");
  return name === "snapshot" || name === "words" ? value : value.toLowerCase();
}

export function searchOf(params: URLSearchParams): Search {
  const tidied = [...params].map(([name, value]) => [name, tidy(name, value)]);
  const search: Search = Object.fromEntries(tidied.filter(([name, value]) => value && (Object.hasOwn(tests, name) || subjects.includes(name))));
  // As in the API, a search that ends on a day includes all of it.
  if (/^\d{4}-\d\d-\d\d$/.test(search.until)) search.until += "T23:59:59.999999999Z";
  return search;
}

const silenceMs = 4000; // The feed says something every second.
const redrawMs = 150;
const screenful = 50;
const maxLoad = 20_000;
const maxHeld = 100_000;

const endOf = (row: Row): number => millis(row.at(-1)!.time);

/** Spans of a day at most that hold some alerts, which are oldest first. */
function spansOf(alerts: Alert[]): Search[] {
  return [...Map.groupBy(alerts, (a) => a.time.slice(0, 10)).values()].map((ofDay) => ({ since: ofDay[0].time, until: ofDay.at(-1)!.time }));
}

export interface Live {
  rows?: Row[];
  error?: Error;
  /** Set while the feed is silent: when it last spoke. */
  deadSince?: number;
  /** Why this machine may be missing alerts. */
  problem?: string;
  /** Set if there are older alerts than those in rows. */
  older?: () => void;
}

/** One connection to the feed, and the alerts that it and the searches have given. */
class Session {
  private alerts = new Map<string, Alert>();
  private feed = new EventSource(`${prefix}/feed`);
  private stop = new AbortController();
  private next?: string;
  /** The time of the oldest alert that paging has reached, while there are older ones. */
  private loadedFrom = -Infinity;
  /** Rows that end before this wait for the next load, since they may be the rest of a flood. */
  private shownFrom = -Infinity;
  /** Alerts that are shown however old they are: the active ones, and those that the feed has told of. */
  private news = new Set<string>();
  /** If the search has a subject, the alerts that the API has said are of it, and those that have changed since it was asked. */
  private ofSubject?: Set<string>;
  private unasked = new Map<string, Alert>();
  private isAsking = false;
  private loaded = false;
  private problem?: string;
  private redraw?: number;
  heard = Date.now();
  started = false;

  constructor(private search: Search, private show: (live: Live) => void) {
    if (subjects.some((name) => search[name])) this.ofSubject = new Set();
    this.feed.onerror = () => this.feed.close();
    this.feed.onmessage = (message) => {
      const { events, problem } = JSON.parse(message.data) as Batch;
      this.heard = Date.now();
      for (const { alert } of events) {
        this.alerts.set(alert.id, alert);
        this.news.add(alert.id);
        if (this.ofSubject) this.unasked.set(alert.id, alert);
      }
      this.askOfSubject();
      if (events.length || problem !== this.problem) this.changed();
      this.problem = problem;
      // Searching only once the feed is open leaves no gap between the two.
      if (!this.started) this.load(true);
      this.started = true;
    };
  }

  get broken() {
    return this.feed.readyState === EventSource.CLOSED || Date.now() - this.heard > silenceMs;
  }

  get full() {
    return this.alerts.size > maxHeld;
  }

  close() {
    this.feed.close();
    this.stop.abort();
    clearTimeout(this.redraw);
  }

  private rows() {
    return fold([...this.alerts.values()].filter((a) => (this.ofSubject?.has(a.id) ?? true) && this.passes(a)), this.loadedFrom);
  }

  private passes(a: Alert): boolean {
    for (const name in this.search) if (tests[name]?.(a, this.search[name]) === false) return false;
    return true;
  }

  /** Searches the times of the alerts that the feed has told of. The feed's next word brings those that came meanwhile. */
  private async askOfSubject() {
    if (this.isAsking || !this.loaded) return;
    const changed = [...this.unasked.values()].filter((a) => this.passes(a)).sort((a, b) => a.time.localeCompare(b.time));
    this.unasked.clear();
    if (!changed.length) return;
    this.isAsking = true;
    try {
      const found = new Set<string>();
      for (const span of spansOf(changed)) {
        let page: string | undefined;
        do {
          const got = await call<AlertPage>("GET", `/alerts${query({ ...this.search, ...span, limit: maxLoad, page })}`, undefined, this.stop.signal);
          for (const a of got.alerts) found.add(a.id);
          page = got.next;
        } while (page);
      }
      for (const { id } of changed) this.ofSubject![found.has(id) ? "add" : "delete"](id);
      this.changed();
    } catch {
      this.feed.close(); // The list then says that it is not live, and begins again.
    } finally {
      this.isAsking = false;
    }
  }

  private changed() {
    if (!this.loaded) return;
    this.redraw ??= setTimeout(() => {
      this.redraw = undefined;
      this.publish();
    }, redrawMs);
  }

  private publish() {
    const rows = this.rows().filter((row) => endOf(row) >= this.shownFrom || row.some((a) => this.news.has(a.id)));
    this.show({ rows, problem: this.problem, older: this.next ? () => this.load(false) : undefined });
  }

  private async fetch(search: Search, limit: number, page?: string) {
    const got = await call<AlertPage>("GET", `/alerts${query({ ...search, limit, page })}`, undefined, this.stop.signal);
    // What the feed has said is newer, or will be followed by something that is.
    for (const a of got.alerts) if (!this.alerts.has(a.id)) this.alerts.set(a.id, a);
    for (const a of got.alerts) this.ofSubject?.add(a.id);
    return got;
  }

  /** Fetches until there is another screenful of whole rows, however many alerts each has. */
  private async load(first: boolean) {
    try {
      const before = first ? 0 : this.rows().filter((row) => endOf(row) >= this.shownFrom).length;
      // An alert that is still active belongs on the screen, however old it is.
      if (first && this.search.active !== "false") {
        const active = await this.fetch({ ...this.search, active: "true" }, maxLoad);
        for (const a of active.alerts) this.news.add(a.id);
      }
      this.shownFrom = await this.pageTo(before + screenful);
      this.loaded = true;
      this.publish();
    } catch (error) {
      if (this.stop.signal.aborted) return;
      this.show({ error: error as Error });
      if ((error as { status?: number }).status !== 400) this.feed.close();
    }
  }

  /** Pages back until so many of the latest rows are whole, or it has had its fill. Gives the time from which to show rows. */
  private async pageTo(wanted: number): Promise<number> {
    for (let limit = 200, total = 0; total < maxLoad; total += limit, limit = 4000) {
      const { alerts, next } = await this.fetch(this.search, limit, this.next);
      this.next = next;
      this.loadedFrom = next ? millis(alerts.at(-1)!.time) : -Infinity;
      if (!next) break;
      const rows = this.rows(), firstCut = rows.findIndex((row) => row.cut);
      // A flood that the first page has reached is finished, even beyond the screenful.
      if (total === 0) wanted = Math.max(wanted, 1 + rows.findLastIndex((row) => row.length > 1 && endOf(row) >= this.loadedFrom));
      if (firstCut >= wanted) return endOf(rows[firstCut]) + 1;
    }
    return this.loadedFrom;
  }
}

export function useLive(search: Search): Live {
  const [live, setLive] = useState<Live>({});
  const session = useRef<Session>(null);
  useEffect(() => {
    const open = () => (session.current = new Session(search, setLive));
    let heard = Date.now();
    setLive({});
    open();
    const watchdog = setInterval(() => {
      const { started, broken, full } = session.current!;
      if (started) heard = session.current!.heard;
      if (broken) setLive((old) => ({ ...old, deadSince: heard }));
      if (broken || full) {
        session.current!.close();
        open();
      }
    }, 1000);
    return () => {
      clearInterval(watchdog);
      session.current!.close();
    };
  }, [query(search)]);
  return live;
}
