// A farm's settings, their history, and its support bundle.
import type { VNode } from "preact";
import { useState } from "preact/hooks";
import { call, prefix, useLoad, type ApiError } from "../lib/api";
import { Card, Conflict, Field, FormDialog, Problem, Tag, useMore, type Tone } from "../lib/parts";
import { useSite } from "../lib/site";
import type { FarmSettings, SettingsVersion } from "../lib/types";
import { capital, sentence, when } from "../lib/words";

const tones: Record<string, Tone> = { current: "good", waiting: "busy", trying: "busy", undone: "bad", down: "bad" };

function SettingsDialog({ now, from, done }: { now: FarmSettings; from?: SettingsVersion; done(): void }): VNode {
  const [question, setQuestion] = useState<string>();
  const [latest, setLatest] = useState(now.latest), [theirs, setTheirs] = useState<FarmSettings>();
  const { showDialog } = useSite(), path = `/farms/${now.farm}/settings`;
  const save = ({ text, note, confirm }: Record<string, string>) =>
    call("PUT", path, { text, note, latest, confirm: !!confirm || undefined }).then(done, async (error: ApiError) => {
      if (error.status === 409) setTheirs(await call<FarmSettings>("GET", path));
      if (error.status !== 422) throw error;
      setQuestion(error.message);
      throw new Error("nothing has been saved");
    });
  const isOvertaken = !!theirs && theirs.latest !== latest;
  return (
    <FormDialog title={`Farm ${now.farm}'s settings${from ? `, from version ${from.version}` : ""}`} verb="Save" act={save} disabled={isOvertaken}>
      <p>Write them as in an edge's file. Those under <code>[edges.NAME]</code> are for that edge alone. Edges restart for them one at a time.</p>
      <Field label="Settings"><textarea name="text" rows={12} spellcheck={false} placeholder={'mqtt = ":8883"\nlink_mbps = 2'} defaultValue={(from ?? now).text} onInput={() => setQuestion(undefined)} /></Field>
      <Field label="Why"><input name="note" maxLength={500} /></Field>
      {isOvertaken && <Conflict what="Somebody saved these settings" keep={() => setLatest(theirs.latest)} discard={() => showDialog()}><pre>{theirs.text}</pre></Conflict>}
      {question && <div class="verdict ask stack" role="alert"><p>{question}.</p><label><input type="checkbox" name="confirm" required /> Erase them</label></div>}
    </FormDialog>
  );
}

function Settings({ now, reload }: { now: FarmSettings; reload(): void }): VNode {
  const { showDialog } = useSite();
  const [history, more] = useMore(now.history, 5);
  const edit = (from?: SettingsVersion) => showDialog(<SettingsDialog now={now} from={from} done={reload} />);
  return (
    <div class="stack">
      {now.text ? <pre>{now.text}</pre> : <p class="empty">Each edge goes by its own file alone.</p>}
      <p class="buttons">
        <button class="small" onClick={() => edit()}>Change the settings…</button>
        {now.link_up
          ? <a href={`${prefix}/farms/${now.farm}/bundle`} download title="Its edges' logs, health, settings and profiles, with no secret. Alerts and snapshots cross the link first.">Download a support bundle</a>
          : <Tag tone="warn">No link: changes wait, and this may be old</Tag>}
      </p>
      <table>
        <thead><tr><th>Edge</th><th>State</th><th class="num">Version</th><th /></tr></thead>
        <tbody>
          {now.edges.map((edge) => (
            <tr key={edge.name}><td>{edge.name}</td><td><Tag tone={tones[edge.state]}>{capital(edge.state)}</Tag></td><td class="num">{edge.version || "None"}</td><td>{edge.problems?.join(" ")}</td></tr>
          ))}
        </tbody>
      </table>
      {history.length > 0 && (
        <table class="managed">
          <thead><tr><th>Version</th><th>Time (UTC)</th><th>By</th><th>Why</th><th /></tr></thead>
          <tbody>
            {history.map((v) => (
              <tr key={v.version}>
                <td class="nowrap">{v.version} {v.version === now.version && <Tag tone="good">In force</Tag>}{v.undone && <Tag tone="bad">Undone</Tag>}</td>
                <td class="nowrap">{when(v.at)}</td><td>{v.by}</td><td>{v.note} {v.undone && <div class="quiet">{sentence(v.undone)}</div>}</td>
                <td class="num"><button class="small" onClick={() => edit(v)}>Open…</button></td>
              </tr>
            ))}
          </tbody>
        </table>
      )}
      {more}
    </div>
  );
}

export function FarmsSettings(): VNode | null {
  const farms = useSite().fleet?.farms ?? [];
  const [chosen, choose] = useState<number>();
  const farm = chosen ?? farms[0]?.id;
  const { data, error, reload } = useLoad<FarmSettings>(farm ? `/farms/${farm}/settings` : undefined, { every: 2000 });
  const picker = farms.length > 1 && (
    <select aria-label="Whose settings" value={farm} onChange={(e) => choose(Number(e.currentTarget.value))}>
      {farms.map((f) => <option key={f.id} value={f.id}>Farm {f.id}{f.name && `: ${f.name}`}</option>)}
    </select>
  );
  return farm ? <Card title="Farm settings" id="settings" aside={picker}><Problem error={error} />{data && <Settings now={data} reload={reload} />}</Card> : null;
}
