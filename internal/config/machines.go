package config

// Machines is the value of a subscription's machine key: one name, or a list of the machines that run an applier as each other's standbys.
type Machines []string

// UnmarshalText accepts a single name. The empty name equals an absent key.
func (m *Machines) UnmarshalText(text []byte) error {
	if len(text) > 0 {
		*m = Machines{string(text)}
	}
	return nil
}

// ListNames returns the names, or only the empty name if there are none.
func (m Machines) ListNames() []string {
	if len(m) == 0 {
		return []string{""}
	}
	return m
}

// HasStandby reports whether several machines run the applier.
func (m Machines) HasStandby() bool { return len(m) > 1 }
