package mesh

// SetCatalog sets that part of this edge's status.
func (m *Mesh) SetCatalog(version int) {
	m.mu.Lock()
	defer m.mu.Unlock()
	m.status.Catalog = version
}

// NewestCatalog returns the highest version that an edge in reach has.
func (m *Mesh) NewestCatalog() (version int) {
	for _, status := range m.Statuses() {
		version = max(version, status.Catalog)
	}
	return version
}
