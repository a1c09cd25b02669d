package wal

import "hash/crc32"

var castagnoliTable = crc32.MakeTable(crc32.Castagnoli)

// computePortableChecksum returns the CRC-32C of a record's body followed by its header up to the
// checksum field.
func computePortableChecksum(record []byte) uint32 {
	return crc32.Update(crc32.Update(0, castagnoliTable, record[recordHeaderSize:]), castagnoliTable, record[:20])
}
