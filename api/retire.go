package api

// HandingOver is in the Message of a refusal to retire an edge that only needs more time. Asking again keeps it at that work.
const HandingOver = "is still handing its samples over to the other edge machines"
