// The frame around every page: signing in, the menu, and anything that is down.
import { render, type VNode } from "preact";
import { useEffect, useMemo, useState } from "preact/hooks";
import { PasswordDialog } from "./admin/accounts";
import { AdminPage } from "./admin/page";
import { AlertsPage } from "./alerts/page";
import { ByHandPage } from "./byhand/list";
import { CasesPage } from "./cases/list";
import { CasePage } from "./cases/page";
import { EventsPage } from "./events/page";
import { FleetPage } from "./fleet";
import { HandoverPage } from "./handover";
import { call, query, signedOut, useLoad } from "./lib/api";
import { learnNames } from "./lib/names";
import { Field, Problem, useAction } from "./lib/parts";
import { dropStrayClick, holdPress } from "./lib/presses";
import { useAddress, useTitle } from "./lib/router";
import { SiteContext } from "./lib/site";
import type { Catalog, CatalogFarm, Fleet, Node, SignInWays } from "./lib/types";
import { clock, sentence } from "./lib/words";
import { OutageBanner } from "./outages";
import { RulesPage } from "./rules/list";
import { RulePage } from "./rules/page";
import { SensorsPage } from "./sensors";
import { FirstAlert, SnapshotPage } from "./snapshot/page";
import { TrendsPage } from "./trends/page";

const Brand = () => <a class="brand" href="/"><img src="/assets/icon.svg" alt="" />windsnap</a>;

function SignIn() {
  useTitle("Sign in");
  const { busy, error, submit } = useAction();
  const ways = useLoad<SignInWays>("/session").data;
  return (
    <form class="card sign-in stack" onSubmit={submit((fields) => call("POST", "/session", fields).then(() => location.reload()))}>
      <Brand />
      <Field label="Name"><input name="name" autocomplete="username" autocapitalize="none" required autofocus /></Field>
      <Field label="Password"><input name="password" type="password" autocomplete="current-password" required /></Field>
      <Problem error={error} />
      <button class="primary" disabled={busy}>Sign in</button>
      {ways?.company && <a class="button" target="_self" href={`/company${query({ next: location.pathname + location.search })}`}>Use your company account</a>}
      <p class="quiet">No account? Ask an admin to add you. With a token, <code>windsnap open</code> gives a link that signs you in.</p>
    </form>
  );
}

function Page({ section, id, search }: { section: string; id?: string; search: URLSearchParams }) {
  if (section === "admin") return <AdminPage />;
  if (section === "cases") return id ? <CasePage key={id} id={id} /> : <CasesPage search={search} />;
  if (section === "handover") return <HandoverPage />;
  if (section === "fleet") return <FleetPage />;
  if (section === "trends") return <TrendsPage search={search} />;
  if (section === "events") return <EventsPage search={search} />;
  if (section === "sensors") return <SensorsPage search={search} />;
  if (section === "rules") return id ? <RulePage key={id} id={id} search={search} /> : <RulesPage search={search} />;
  if (section === "snapshots") return id ? <FirstAlert snapshot={id} /> : <ByHandPage />;
  return id ? <SnapshotPage key={id} id={id} search={search} /> : <AlertsPage search={search} />;
}

/** Tells the styles how tall the menu and its banner are, so that what sticks below them is not hidden. */
function measure(top: HTMLElement | null): (() => void) | undefined {
  if (!top) return;
  const sizes = new ResizeObserver(() => document.documentElement.style.setProperty("--top", `${top.offsetHeight}px`));
  sizes.observe(top);
  return () => sizes.disconnect();
}

/** On a phone, the tabs are wider than their line. */
const centre = (tab: HTMLElement | null): void => tab?.parentElement?.scrollTo(tab.offsetLeft - innerWidth / 2, 0);

/** The layout as it is in force, which a change of the configuration may change. */
function useFarms(node: Node, fleet?: Fleet): CatalogFarm[] {
  const catalog = useLoad<Catalog>("/catalog", { version: fleet?.config ?? node.config }).data;
  return useMemo(() => {
    const all = catalog?.farms ?? [];
    learnNames(all);
    return all.filter((f) => !node.farm || f.id === node.farm);
  }, [catalog]);
}

function Frame({ node }: { node: Node }) {
  const address = useAddress();
  const [section, id] = address.pathname.slice(1).split("/");
  const { data: fleet, error } = useLoad<Fleet>("/fleet", { every: 2000, patience: 6000 });
  const { run, error: signOutError } = useAction();
  const [dialog, showDialog] = useState<VNode>();
  const farms = useFarms(node, fleet);
  const atHQ = node.role === "hq";
  const tab = (name: string, label: string) => ((section || "alerts") === name ? <a href={`/${name}`} aria-current="page" ref={centre}>{label}</a> : <a href={`/${name}`}>{label}</a>);
  return (
    <SiteContext.Provider value={{ node, fleet, farms, atHQ, dead: !!error, operates: node.you.role !== "viewer", writesRules: ["operator", "admin"].includes(node.you.role), showDialog }}>
      <div class="top" ref={measure}>
        <nav>
          <Brand />
          <div class="tabs">
            {tab("alerts", "Alerts")}{tab("handover", "Handover")}{atHQ && tab("cases", "Cases")}{tab("snapshots", "Snapshots")}{tab("trends", "Trends")}{tab("events", "Events")}{tab("rules", "Rules")}{tab("fleet", "Fleet")}{tab("sensors", "Sensors")}{atHQ && node.you.role === "admin" && tab("admin", "Admin")}
          </div>
          <span class="where"><b>{atHQ ? "Headquarters" : `Farm ${node.farm}`}</b> {node.name}</span>
          {fleet && <span class={`pulse ${error ? "dead" : ""}`}>{error ? "Not live" : `${clock(fleet.now)} UTC`}</span>}
          <span class="who">
            {atHQ && !node.you.name.endsWith("(company)") ? <button class="link" title="Change your password" onClick={() => showDialog(<PasswordDialog />)}>{node.you.name}</button> : node.you.name}
          </span>
          <button class="link" onClick={() => run(() => call("DELETE", "/session").then(() => location.reload()))}>Sign out</button>
        </nav>
        {error ? (
          <p class="banner dead" role="alert">
            <b>{error.status ? `${node.name} can't answer` : `No connection to ${node.name}`}{fleet && ` since ${clock(fleet.now)} UTC`}.</b>{" "}
            {error.status > 0 && sentence(error.message)} What you see is out of date, and new alerts will not appear. Trying again…
          </p>
        ) : fleet?.outages && <OutageBanner outages={fleet.outages} />}
      </div>
      <main class={error ? "stale" : ""}>
        <Problem error={signOutError} />
        <Page section={section} id={id} search={address.searchParams} />
      </main>
      {dialog}
    </SiteContext.Provider>
  );
}

function App() {
  const [out, setOut] = useState(false);
  const { data: node, error } = useLoad<Node>("/node", { every: 2000 }); // The role may change.
  useEffect(() => addEventListener(signedOut, () => setOut(true)), []);
  const grant = node && `${node.you.name} ${node.you.farms ?? ""}`, firstGrant = useMemo(() => grant, [!grant]);
  useEffect(() => void (grant !== firstGrant && location.reload()), [grant]); // Nothing that was loaded of other farms may stay.
  if (out || error?.status === 401) return <SignIn />;
  if (grant !== firstGrant) return null;
  return node ? <Frame node={node} /> : <main><Problem error={error} /></main>;
}

render(<App />, document.getElementById("app")!);
addEventListener("pointerdown", holdPress);
addEventListener("click", dropStrayClick, { capture: true });
