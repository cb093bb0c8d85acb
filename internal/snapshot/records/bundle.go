package records

// An edge's share of a support bundle is a list of BundleFile. It has at most MostBundleText, which packs to at most MostBundleBytes.
const MostBundleBytes, MostBundleText = 1 << 20, 4 << 20

// BundleFile has its content, or says why that is missing.
type BundleFile struct {
	Name    string
	Data    []byte `cbor:",omitempty"`
	Missing string `cbor:",omitempty"`
}

// BundleAsk asks an edge for its packed share, from some offset on. With Begin, it has the edge make a new one, and gets no data.
type BundleAsk struct {
	Edge   string
	Begin  bool `cbor:",omitempty"`
	Offset int  `cbor:",omitempty"`
	Most   int  `cbor:",omitempty"` // The farm's end of the link sets it.
}

// BundlePart has no Data if the edge or the link is not ready for that. Share changes if the edge has made another.
type BundlePart struct {
	Share uint64 `cbor:",omitempty"`
	Size  int    `cbor:",omitempty"`
	Data  []byte `cbor:",omitempty"`
}
