// The Events page: changes of codes, states and switches, by turbine, code and time.
import type { VNode } from "preact";
import { useRef } from "preact/hooks";
import { prefix, query, useLoad } from "../lib/api";
import { Card, Field, Problem } from "../lib/parts";
import { go, useTitle } from "../lib/router";
import { useSite } from "../lib/site";
import { TurbineSelect } from "../lib/turbines";
import type { Catalog, EventLog } from "../lib/types";
import { clock, day, turbinesOf } from "../lib/words";
import { hasEvents } from "../snapshot/streams";
import { entriesOf, EventTable, Hidden } from "./table";

const filters = ["farm", "turbine", "sensor", "except", "only", "code", "since", "until"];

function Choices({ catalog }: { catalog?: Catalog }): VNode {
  const inUse = new Set(catalog?.models.flatMap((m) => m.kinds)), kinds = catalog?.kinds.filter((k) => inUse.has(k.id) && hasEvents(k)) ?? [];
  const options = (names: string[]) => [...new Set(names)].map((name) => <option value={name} />);
  return (
    <>
      <datalist id="event-sensors">{options(kinds.map((k) => k.name))}</datalist>
      <datalist id="event-codes">{options(kinds.flatMap((k) => k.states?.map((s) => s.name) ?? []))}</datalist>
    </>
  );
}

export function EventsPage({ search }: { search: URLSearchParams }): VNode {
  useTitle("Events");
  const { farms } = useSite(), catalog = useLoad<Catalog>("/catalog").data;
  const asked = Object.fromEntries(filters.map((name) => [name, search.getAll(name)])), page = search.get("page") ?? "";
  const { data, error } = useLoad<EventLog>(`/events${query({ ...asked, page })}`, { every: page || search.has("until") ? 0 : 30_000 });
  const address = (changes: Record<string, string | number | string[]>) => `/events${query({ ...asked, ...changes })}`;
  const farm = Number(search.get("farm")), turbines = asked.turbine.map(Number);
  // A field that has not been touched keeps what the address has, such as an instant or several codes.
  const shown = (name: string) => (name === "since" || name === "until" ? asked[name].join().slice(0, 10) : asked[name].join(", "));
  const form = useRef<HTMLFormElement>(null);
  const typed = () => [...new FormData(form.current!)].filter(([name, value]) => value !== shown(name));
  /** Every new search takes in what has been typed, so that the form never shows one that has not been run. */
  const find = (changes: Record<string, string | number | string[]> = {}): void =>
    go(address({ ...Object.fromEntries(typed().map(([name, value]) => [name, String(value).split(",").map((part) => part.trim())])), ...changes }));
  const input = (name: string, more: object) => <input name={name} key={search.toString()} defaultValue={shown(name)} {...more} />;
  return (
    <>
      <div class="title">
        <h1>Events</h1>
        <form class="filters" role="search" ref={form} onSubmit={(e) => (e.preventDefault(), find())}>
          {farms.length > 1 && (
            <Field label="Farm">
              <select value={farm || ""} onInput={(e) => find({ farm: e.currentTarget.value, turbine: "" })}>
                <option value="">All</option>{farms.map((f) => <option value={f.id}>Farm {f.id} {f.name}</option>)}
              </select>
            </Field>
          )}
          <Field label="Turbine">
            <TurbineSelect
              farms={farm ? [farm] : undefined} none={turbines.length > 1 ? turbinesOf(farm, turbines) : "All"} value={{ farm, turbine: turbines.length === 1 ? turbines[0] : 0 }}
              choose={(to) => find({ farm: to.farm || farm || "", turbine: to.turbine || "" })}
            />
          </Field>
          <Field label="Show">
            <select value={asked.only.join()} onInput={(e) => find({ only: e.currentTarget.value })}>
              <option value="">All</option><option value="codes">Codes and states</option><option value="switches">Switches</option>
            </select>
          </Field>
          <Field label="Sensor">{input("sensor", { list: "event-sensors", placeholder: "All" })}</Field>
          <Field label="Code or word">{input("code", { list: "event-codes", placeholder: "Any" })}</Field>
          <Field label="From (UTC)">{input("since", { type: "date" })}</Field>
          <Field label="To (UTC)">{input("until", { type: "date" })}</Field>
          <Choices catalog={catalog} />
          <button class="primary">Search</button>
          <span class="buttons last"><a class="button" href={prefix + address({ format: "excel" })} download>CSV</a></span>
        </form>
      </div>
      <Problem error={error} />
      {data && (
        <Card title="Codes, states and switches" id="events" aside={`${day(data.since)} ${clock(data.since)} to ${day(data.until)} ${clock(data.until)} UTC`}>
          <Hidden sensors={asked.except} show={() => find({ except: "" })} />
          {!data.events.length && <p class="lead">No change is listed for that time.</p>}
          {data.more_gaps && <p class="lead">Only the newest gaps fit. To see the others, search a shorter time or one turbine.</p>}
          <EventTable entries={entriesOf(data)} hasPlaces={turbines.length !== 1} hide={(sensors) => find({ except: [...asked.except, ...sensors] })} />
          {data.next && <p class="lead"><a class="button" href={address({ page: data.next })} onClick={() => scrollTo(0, 0)}>Older</a></p>}
        </Card>
      )}
    </>
  );
}
