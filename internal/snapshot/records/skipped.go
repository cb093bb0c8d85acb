package records

// Skipped is the reason of a note on a span in which some sensors, which it names, have passed over sequence numbers.
const Skipped Reason = "skipped"
