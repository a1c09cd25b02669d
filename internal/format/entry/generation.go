package entry

// Generation distinguishes successive slots of one name, each of which begins with a Copy entry.
type Generation int64
