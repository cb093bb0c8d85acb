// A case's attached files, and its export.
import type { VNode } from "preact";
import { useState } from "preact/hooks";
import { base64Of, call, prefix, query } from "../lib/api";
import { Card, Field, FormDialog, Problem, useAction } from "../lib/parts";
import { useSite } from "../lib/site";
import type { CaseDetail, CaseFile, FleetCertificate } from "../lib/types";
import { bytes, when } from "../lib/words";

const maxMB = 25, maxAlerts = 1000, uploadWithin = 15 * 60_000;

export function Files({ of: c, changed }: { of: CaseDetail; changed(): void }): VNode {
  const { operates, showDialog } = useSite();
  const { busy, error, run } = useAction();
  const pathOf = (f: CaseFile): string => `/cases/${c.id}/files/${encodeURIComponent(f.name)}`;
  const attach = (input: HTMLInputElement) => run(async () => {
    const files = [...input.files!], large = files.find((file) => file.size > maxMB * 1e6);
    input.value = "";
    if (large) throw new Error(`A file may have at most ${maxMB} MB, and ${large.name} has more${files.length > 1 ? ". None was attached" : ""}`);
    const failures = [];
    for (const file of files) {
      try {
        await call("POST", `/cases/${c.id}/files`, { name: file.name, data: await base64Of(file) }, AbortSignal.timeout(uploadWithin));
      } catch (failure) {
        failures.push(`Sending ${file.name} failed: ${(failure as Error).message}`);
      }
      changed();
    }
    if (failures.length) throw new Error(failures.join(". "));
  });
  const remove = (f: CaseFile): void => showDialog(<FormDialog title="Delete this file" verb="Delete file" act={() => call("DELETE", pathOf(f)).then(changed)}><p>{f.name} will be gone for good.</p></FormDialog>);
  return (
    <Card title="Files" id="files">
      {c.files.length > 0 && (
        <table class="cases">
          <tbody>
            {c.files.map((f) => (
              <tr key={f.name}>
                <td><a href={prefix + pathOf(f)} download title={`SHA-256 ${f.sha256}`}>{f.name}</a><p class="quiet">{f.by}, {when(f.at)} UTC</p></td>
                <td class="num">{bytes(f.size)}</td>
                <td class="num">{operates && <button class="small" onClick={() => remove(f)}>Delete…</button>}</td>
              </tr>
            ))}
          </tbody>
        </table>
      )}
      <div class="stack body case-attach">
        {operates && <input type="file" multiple aria-label="Attach files" disabled={busy} onChange={(e) => attach(e.currentTarget)} />}
        <Problem error={error} />
        <p class="quiet">{busy ? "Sending…" : `Other recorders' files, of up to ${maxMB} MB each. They are kept as they are, and go into the export.`}</p>
      </div>
    </Card>
  );
}

const save = (href: string, download = ""): void => Object.assign(document.createElement("a"), { href, download }).click();

/** A browser drops a refused download without the reason, so this first waits for the start of the answer. */
async function saveIfGiven(href: string): Promise<void> {
  const response = await fetch(href).catch(() => Promise.reject(new Error("this machine did not answer")));
  if (!response.ok) throw new Error((await response.json()).message);
  await response.body!.cancel();
  save(href);
}

async function saveCertificate(): Promise<void> {
  const { pem } = await call<FleetCertificate>("GET", "/certificates/fleet");
  save(URL.createObjectURL(new Blob([pem])), "fleet.pem");
}

export function Evidence({ of: c }: { of: CaseDetail }): VNode {
  const [options, setOptions] = useState<Record<string, string>>({ format: "excel" });
  const { busy, error, run } = useAction();
  const address = `${prefix}/cases/${c.id}/export${query(options)}`;
  const set = (name: string) => (e: { currentTarget: { value: string } }): void => setOptions({ ...options, [name]: e.currentTarget.value });
  const isLarge = c.more || c.count > maxAlerts;
  return (
    <Card title="Signed evidence" id="export">
      <div class="stack body">
        <div class="buttons case-options">
          <Field label="Samples as"><select onInput={set("format")}>{["Excel", "CSV", "Parquet", "COMTRADE"].map((name) => <option value={name.toLowerCase()}>{name}</option>)}</select></Field>
          <Field label="Trends and earlier alerts of"><select onInput={set("days")}>{[30, 90, 366].map((days) => <option value={days}>{days} days</option>)}</select></Field>
          {isLarge && <><Field label="Alerts from"><input type="date" onInput={set("since")} /></Field><Field label="to"><input type="date" onInput={set("until")} /></Field></>}
        </div>
        {isLarge && <p class="quiet">One export has at most 1,000 alerts, so choose some days.</p>}
        <label><input type="checkbox" onChange={(e) => setOptions({ ...options, full: e.currentTarget.checked ? "true" : "" })} /> Add private notes, verdicts and other farms' layouts</label>
        <div class="buttons">
          <a class="button primary" href={address} download onClick={(e) => (e.preventDefault(), busy || run(() => saveIfGiven(address)))}>Export the case</a>
          <button onClick={() => run(saveCertificate)}>Fleet's certificate</button>
        </div>
        <Problem error={error} />
        <p class="quiet">One zip, with a page of plots that needs no account. Anybody whom you give the certificate can check it: <code>windsnap verify case-{c.id}.zip --certificate fleet.pem</code></p>
      </div>
    </Card>
  );
}
