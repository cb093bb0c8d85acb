// Package assemble turns pieces into one alert's snapshot: which streams it has,
// their samples, and exactly what is missing and why. It does no I/O of its own.
//
// A picture with nothing Missing is complete. Every group is filled over its span;
// every sensor has one incarnation, consecutive sequence numbers and no silence;
// every step of the rule, recomputed from those samples, matches its seal; and they
// give the alert's value. Each piece was checked against its markers' digest when it came.
//
// Assemble does all the work at once. Headquarters does it in stages instead
// (Summarize, Track, Derive), shares them among alerts, stores the Findings, and
// later calls Open. A picture opened with the same Findings always serves the same
// samples, whatever has arrived since.
//
// # A loss at a window's ends
//
// Inside the window, sequence numbers show every loss. At its ends there is no number on the far
// side, unless HQ also has the next sample beyond, so only the silence can show one. For MQTT and
// line protocol the farm has both sides, and notes a silence that runs over an end, or a sample just beyond it.
// On the batch protocol it notes numbers that jump across an end, and the record lists that as
// sequence_gap. A jump that shows only after the record was saved makes a new revision.
//
// Samples with no times of their own that come in a bunch beside a pause were only held up. The
// same value at another edge may be a resend, and doesn't count for that. If several unnumbered
// sensors of a kind are slow, each with irregular times of its own, the record lists the whole time
// as one span, and still has the samples in it.
//
// # Editions
//
// The highest edition counts. It can fill or reopen a gap that was final, change a span that was
// filled, or mark samples as unverified that the farm has dated again and left where they were.
// Where the farm has since lost some samples, HQ keeps them, and the digest that it shows covers
// those too. While only some of what follows a late change has arrived, the span that disagrees is
// an open not_arrived.
package assemble
