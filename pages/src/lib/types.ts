// The parts of the Go package api that the pages use. Zero, false and empty fields are often absent.

/** RFC 3339 in UTC with nine decimals, so that instants compare as text. */
export type Time = string;
export type Float = number | "NaN" | "Infinity" | "-Infinity";
export type Severity = "warn" | "alert" | "critical";
export type State = "pending" | "collecting" | "partial" | "complete";

export interface Span { after: Time; through: Time }
export interface Key { feeder?: number; turbine?: number; kind?: number; sensor?: number }

export interface Node { role: "hq" | "edge"; farm?: number; name: string; you: { name: string; role: string } }

export interface Skip extends Span { turbine: number; kind: number }
export interface Ack { by: string; note?: string; at: Time }
export interface Note extends Ack { action: "ack" | "clear" }
export interface Alert extends Key {
  id: string; farm: number; sensor_name?: string;
  rule: number; rule_version: number; rule_name?: string; message?: string;
  severity: Severity; value: Float; unit?: string; value_name?: string;
  time: Time; raised: Time; received?: Time;
  active: boolean; cleared?: Time; cleared_by?: string; unchecked?: boolean; shelved?: boolean;
  standing?: "provisional" | "confirmed" | "withdrawn"; standing_reason?: string; without?: Skip[];
  ack?: Ack; notes?: Note[]; waits_for_farm?: boolean; review?: Review;
  snapshot?: string; state: State; revision?: number; saved?: Time;
}
export interface AlertPage { alerts: Alert[]; next?: string }
export interface Batch { problem?: string; events: { alert: Alert }[] }
export interface Shelf {
  id: string; farm?: number; turbine?: number; rule?: number; reason: string; by: string; until: Time;
  ended?: boolean; waiting_farms?: number[];
}

export interface Kind {
  id: number; name: string; component: string; count: number; unit: string; hz: number;
  class?: string; on_change?: boolean; aliases?: string[]; tags?: string[]; states?: { value: number; name: string }[];
}
export interface Turbine { id: number; neighbours?: number[]; hz?: number }
export interface Catalog { farms: { id: number; turbines: Turbine[] }[] }

export interface Part extends Span { farm: number; turbines: number[]; kinds: number[] }
export interface Missing extends Span { stream: string; count: number; name: string; reason: string; detail: string; open?: boolean }
export interface Limit { name: Severity | "clear"; above?: boolean; value: number }
export interface Review { verdict: string; note: string; hold: boolean; by: string; at: Time }
export interface Sensors { first_sensor: number; count: number }
export interface Clock extends Span { farm: number; turbine: number; offset_ns: string; sensors?: (Sensors & { kind: number })[] }
export interface Passage { by?: string; opened?: Time; closed?: Time; edition?: number }
export interface Seal extends Passage { step: number; through: Time; sum: string; rebuilt?: boolean }
export interface Position extends Sensors { incarnation: number; first: string; last: string }
export interface Channel {
  farm: number; turbine: number; kind: number; name: string; cause?: boolean;
  markers?: (Passage & Span)[]; positions?: Position[]; holes?: Span[]; digest: string;
}
export interface Picture {
  alert: Alert; headline: string; window: Span; raw: Part[]; kinds: Kind[]; at_hq?: boolean; unchecked?: number;
  progress?: { streams: number; whole: number; share: number };
  missing?: Missing[];
  clocks?: Clock[];
  numbered_by_windsnap?: { farm: number; turbine: number; kinds: number[] }[];
  models: { farm: number; turbines: number[]; kinds: number[] }[];
  trigger: { inputs: string[]; tested: string[]; same_scale?: boolean; limits: Limit[]; hold_s?: number };
  derived: (Span & { stream: string; text: string; unit?: string })[];
  revisions: { revision: number; state: State; saved: Time }[];
  provenance: {
    rule: Rule;
    seals?: Seal[];
    channels?: Channel[]; channels_omitted?: number;
    recomputed_value?: Float;
    skips?: Skip[];
  };
}
export interface Series {
  stream: string; count: number; min: Float; max: Float; at_alert: Float;
  times?: number[]; values?: (number | null)[]; flagged?: number[]; gaps?: [number, number][];
}

export interface Spot { start: number; end: number }
export interface Check {
  outcome: "ok" | "ask" | "stop"; tidy?: string; message?: string; read_back?: string; notes?: string[];
  spot?: Spot; fix?: string;
  cost?: { sensors: number; bytes: number; link_seconds: number };
  starters?: { name: string; text: string }[];
  completions?: (Spot & { text: string; detail?: string })[];
}
export interface Coverage {
  summary: string; turbines: number; watched: number; would_fire?: number;
  farms: {
    farm: number; version: number; turbines: number; watched: number; would_fire?: number; stale?: boolean;
    blind?: { reason: string; turbines: number[] }[];
  }[];
}
export interface Rule {
  id: number; version: number; name: string; text: string; trial?: boolean; catalog: number;
  coverage?: Coverage; removed?: boolean; waiting_farms?: number[];
}
export interface RuleChange extends Rule { what: string; by: string; at: Time }
export interface Probe extends Key { step: string; sensor_name?: string; time?: Time; value: Float; note?: string }

export interface Machine {
  name: string; state: "live" | "joining" | "down"; leader?: boolean; since?: Time;
  clock_offset_s: number; horizon_lag_s: number; memory_bytes: number;
  hold_bytes: number; hold_budget: number; outbox_bytes: number; outbox_budget: number;
  sensors_seen: number; sensors_due: number; problems?: string[];
}
export interface Farm {
  id: number; name?: string; turbines: number; link_up: boolean; last_contact?: Time; config: number;
  open_cuts: number; backlog_bytes: number; oldest_unsent?: Time; link_bits_per_s: number; edges: Machine[];
  alerting: "yes" | "no" | "unknown"; problems?: string[]; sensors_seen: number; sensors_due: number;
}
export interface Fleet { now: Time; config: number; problem?: string; hq?: Machine[]; farms: Farm[] }
