package api

// Role is what a person or token may do. Each includes the one before.
type Role string

// The roles.
const (
	Viewer    Role = "viewer"    // Reads alerts, snapshots, rules and health.
	Responder Role = "responder" // Handles alerts, and takes and reviews snapshots.
	Operator  Role = "operator"  // Edits rules.
	Admin     Role = "admin"     // Manages the catalogue, people, machines and storage.
)

// Of words a role with its limit, as in "responder of farm 2".
func (r Role) Of(farms []int) string {
	if len(farms) == 0 {
		return string(r)
	}
	return string(r) + " of " + Numbered("farm", farms)
}

// Gateway is the role of a token that may send samples, and use none of this API.
const Gateway Role = "gateway"

// Caller is who a request came from.
type Caller struct {
	Name  string `json:"name"`
	Role  Role   `json:"role"`
	Farms []int  `json:"farms,omitempty"` // That the caller is limited to.
}

// SignIn starts a session.
type SignIn struct {
	Name     string `json:"name"`
	Password string `json:"password"`
}

// SignInLink is a path that signs a browser in once, as whoever asked for it.
type SignInLink struct {
	Next    string `json:"next,omitempty"` // The page to open afterwards.
	Path    string `json:"path,omitempty"`
	Expires Time   `json:"expires,omitempty"`
}

// User is a person who can sign in. In a change, what is left out stays.
type User struct {
	Name     string `json:"name,omitempty"`
	Role     Role   `json:"role,omitempty"`
	Password string `json:"password,omitempty"` // Never given back.
	// Farms limits a viewer or a responder. In a change, an empty list lifts the limit.
	Farms   []int `json:"farms,omitzero"`
	Created Time  `json:"created,omitempty"`
	// Unconfirmed says that a restore brought the person back, who can't sign in at headquarters yet.
	Unconfirmed bool `json:"unconfirmed,omitempty"`
}

// PasswordChange changes the caller's own password.
type PasswordChange struct {
	Old string `json:"old"`
	New string `json:"new"`
}

// Token lets a script use the API.
type Token struct {
	Name string `json:"name"`
	Role Role   `json:"role"`
	// Farms limits a viewer or a responder.
	Farms []int `json:"farms,omitempty"`
	// Farm and Turbines limit a Gateway. With no Turbines, it may send for the whole farm.
	Farm     int   `json:"farm,omitempty"`
	Turbines []int `json:"turbines,omitempty"`
	// Gateway names a Gateway's GatewayRecord. By default that has the token's name.
	Gateway string `json:"gateway,omitempty"`
	Expires Time   `json:"expires,omitempty"`
	Created Time   `json:"created,omitempty"`
	By      string `json:"by,omitempty"`
	Secret  string `json:"secret,omitempty"` // Shown once, when the token is made.
	// Unconfirmed says that a restore brought the token back, and headquarters does not accept it yet.
	Unconfirmed bool `json:"unconfirmed,omitempty"`
}

// AuditEntry is one change, or one sign-in.
type AuditEntry struct {
	At      Time   `json:"at"`
	Who     string `json:"who"`
	From    string `json:"from"`    // The caller's network address.
	Machine string `json:"machine"` // That took the request.
	What    string `json:"what"`
}

// AuditPage is part of the audit log, newest first.
type AuditPage struct {
	Entries []AuditEntry `json:"entries"`
	Next    string       `json:"next,omitempty"` // Pass as "page" for older ones.
}
