# pilot-16: A group's alert can name sensors that its turbine or station lacks

**Found by** an independent test of the product as a site would first use it.

- **Steps:** `read all sensors | group by turbine | alert if silent for 10s`, which `doctor` recommends. The met mast stops.
- **Got:** "met mast: gearbox oil temp and 168 more, silent for 10 s". The mast has 8 sensors.
- **Cause:** `subjectOf` in internal/web/alerts/wording.go lists the rule's kinds on all models.

**Open.** No fix has been tried.
