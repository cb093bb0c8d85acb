// The edges read the turbines themselves, and one of those becomes a substation.
import { alerts, page, setUp, shows, signIn, site, test, watching } from "./shift.js";
import { until } from "./site.js";

setUp('turbines = 3\nwiring = "opcua"\n');

test("a station goes by its name, and an alert that went by it opens with its plot", async () => {
  const catalog = await site.api("GET", "/catalog"), voltage = catalog.kinds.find((k) => k.name === "grid voltage");
  voltage.of_farm = true;
  catalog.models[0].kinds = catalog.models[0].kinds.filter((id) => id !== voltage.id);
  catalog.models.push({ name: "substation", kinds: [voltage.id] });
  Object.assign(catalog.farms[0].turbines[2], { station: true, name: "substation", model: 1 });
  await site.api("PUT", "/catalog", catalog);
  for (const text of ["read gearbox oil temp | only while grid voltages above 100 V | alert if above 95", "read grid voltages | group by turbine | warn if above 100 V"]) {
    await watching((await site.api("POST", "/rules", { name: text.slice(5, 17), text, confirm: true })).id);
  }
  await site.command("overheat 1 2");
  const hot = await until("the alert", async () => (await alerts("rule=1"))[0]);
  await signIn(page, `${site.hq}/alerts/${hot.id}`, "ann");
  await shows(page.locator(".plot", { hasText: "Grid voltage" }), /substation/);
  await page.goto(`${site.hq}/`);
  await shows(page.locator("main"), /Farm 1, substation/);
});
