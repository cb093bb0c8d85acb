// How much of a snapshot is there, and what is missing and why.
import { Meter, type Tone } from "../lib/parts";
import { useSite, type Site } from "../lib/site";
import type { Picture } from "../lib/types";
import { between, count, duration, turbinesAmong, when } from "../lib/words";
import { CameLate } from "./late";
import { MissingList } from "./missing";
import { DoubtfulTimes } from "./timings";
import { StatusCodes } from "./statuscodes";
import { UnsureValues } from "./unsure";

function inWords(p: Picture, { fleet, atHQ }: Site): [Tone, string, string] {
  const { alert: a, missing = [] } = p;
  const saved = a.saved ? `Saved at headquarters at ${when(a.saved)} UTC.` : "Saved at headquarters.";
  const elsewhere = p.at_hq ? " Only headquarters shows a saved snapshot: open this page at its address." : "";
  if (a.state === "complete") return ["good", "Complete", `${saved} Nothing is missing.${elsewhere}`];
  if (a.by_hand && a.waits_for_farm) return ["warn", "Not yet delivered", `Farm ${a.farm} has not confirmed this request. It is sent until it does.${a.saved ? " The record lists what is missing meanwhile." : ""}`];
  if (a.state === "partial") {
    const outlook = p.at_hq ? elsewhere : missing.some((m) => m.open) ? " More may still arrive." : " Nothing more will arrive.";
    return ["warn", "Partial", saved + outlook];
  }
  const farm = fleet?.farms.find((f) => f.id === a.farm);
  const sentByOneEdge = atHQ && !a.snapshot && !!a.received && a.received > (farm?.last_contact ?? "");
  const lacksQuorum = !a.snapshot && !!farm?.edges.length && 2 * farm.edges.filter((edge) => edge.state === "live").length <= farm.edges.length;
  if (farm && (farm.link_up ? lacksQuorum : sentByOneEdge)) return ["warn", "Waiting for the farm's machines", "Not saved yet: that needs more than half of the farm's edge machines."];
  if (farm && !farm.link_up) {
    const since = farm.last_contact ? ` since ${when(farm.last_contact)} UTC` : "";
    return ["warn", "Waiting for the link", `Not saved yet: the link has been down${since}${atHQ ? ", or half or more of the farm's edge machines have." : ". This is the farm's own copy."}`];
  }
  const recording = fleet ? between(fleet.now, p.window.through) : 0;
  if (recording > 0) return ["busy", "Collecting", `Not saved yet. The farm records for another ${Math.ceil(recording)} s.`];
  const sending = farm?.link_bits_per_s ? (8 * farm.backlog_bytes) / farm.link_bits_per_s : 0;
  return ["busy", "Collecting", `Not saved yet.${sending > 2 ? ` The farm needs about ${duration(sending)} to send all that it has waiting.` : ""}`];
}

export function Status({ picture: p }: { picture: Picture }) {
  const [tone, word, words] = inWords(p, useSite());
  const newest = p.revisions.at(-1);
  return (
    <section class={`card status ${tone}`} aria-label="Status">
      <div class="line">
        <strong>{word}</strong>
        <span class="words">
          {words}
          {newest && newest.revision !== p.alert.revision && <> <b>This is revision {p.alert.revision} of {newest.revision}.</b> <a href={`/alerts/${p.alert.id}`}>See the latest</a></>}
        </span>
        {!!p.progress?.streams && p.alert.state !== "complete" && <Meter share={p.progress.share} tone={tone} />}
        {!!p.progress?.streams && <span class="nowrap">{count(p.progress.whole)} of {count(p.progress.streams, "stream")} whole</span>}
      </div>
      <CameLate picture={p} />
      {p.missing && <MissingList picture={p} missing={p.missing} />}
      {p.unchecked && !p.at_hq && <p class="reason quiet">Another {count(p.unchecked, "stream")} are not counted here. Headquarters checks them.</p>}
      <UnsureValues picture={p} />
      <StatusCodes picture={p} />
      <DoubtfulTimes picture={p} />
      {!!p.clocks?.length && (
        <p class="reason"><b>An offset was added to the times</b> of {turbinesAmong(p.clocks, p.alert.farm)}. <a href="#provenance">See by how much</a></p>
      )}
    </section>
  );
}
