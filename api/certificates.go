package api

// JoinCode admits machines to one farm, or to headquarters, for a short time.
type JoinCode struct {
	ID string `json:"id,omitempty"`
	// Exactly one of Farm and HQ is set.
	Farm     int    `json:"farm,omitempty"`
	HQ       bool   `json:"hq,omitempty"`
	Machines int    `json:"machines"` // How many more it admits.
	Expires  Time   `json:"expires,omitempty"`
	By       string `json:"by,omitempty"`
	Code     string `json:"code,omitempty"` // Shown once.
}

// Certificate is a machine or gateway that has been given a certificate.
type Certificate struct {
	Role     string `json:"role"` // "hq", "edge" or "gateway".
	Farm     int    `json:"farm,omitempty"`
	Name     string `json:"name"`
	Turbines []int  `json:"turbines,omitempty"`
	Gateway  string `json:"gateway,omitempty"` // The name of its GatewayRecord.
	Address  string `json:"address,omitempty"`
	Issued   Time   `json:"issued,omitempty"`
	By       string `json:"by,omitempty"`
	// Expires is given for gateways. Machines renew their own certificates.
	Expires Time `json:"expires,omitempty"`
	Revoked bool `json:"revoked,omitempty"`
	// DER and Authority are the certificates themselves, when one is issued.
	DER       []byte `json:"der,omitempty"`
	Authority []byte `json:"authority,omitempty"`
}

// GatewayRequest asks for a gateway's certificate.
type GatewayRequest struct {
	Name     string `json:"name"`
	Farm     int    `json:"farm"`
	Turbines []int  `json:"turbines,omitempty"` // None means the whole farm.
	Request  []byte `json:"request"`            // PKCS #10, as DER.
	Replace  bool   `json:"replace,omitempty"`  // Revoke the name's earlier certificate.
	// Gateway names its GatewayRecord. By default that is the one of the name's earlier certificate, or else has that name.
	Gateway string `json:"gateway,omitempty"`
}

// BrowserAuthority is the certificate for browsers to trust. It vouches for no site but Hosts.
type BrowserAuthority struct {
	PEM   string   `json:"pem"`
	Hosts []string `json:"hosts"`
}
