package wal

import (
	"math/rand/v2"
	"slices"
	"testing"

	"pgfanout/internal/base/pg"
)

func computeFingerprint(records []Record, batchSize int) (fingerprint Fingerprint) {
	for batch := range slices.Chunk(records, batchSize) {
		fingerprint.AddRecords(batch)
	}
	return fingerprint
}

func TestFingerprintDependsOnlyOnItsRange(t *testing.T) {
	for seed := range uint64(500) {
		random := rand.New(rand.NewPCG(seed, 0))
		records := make([]Record, 1+random.IntN(100))
		lsn := pg.LSN(PageSize)
		for index := range records {
			records[index] = Record{LSN: lsn, EndLSN: lsn + 8<<random.IntN(17), ResourceManager: ManagerHeap, checksum: random.Uint32()}
			if random.IntN(30) == 0 {
				records[index].ResourceManager = ManagerTransaction
			}
			if random.IntN(30) == 0 {
				records[index].ResourceManager = ManagerXLOG
			}
			lsn = records[index].EndLSN
		}
		expected := computeFingerprint(records, 1+random.IntN(100))
		covered := records[slices.IndexFunc(records, func(record Record) bool { return record.LSN == expected.StartLSN }):]
		if actual := computeFingerprint(covered, 1+random.IntN(10)); actual != expected {
			t.Fatalf("seed %d: expected %+v, actual %+v", seed, expected, actual)
		}
		var extended Fingerprint
		if extended.ExtendOver(covered); extended != expected {
			t.Fatalf("seed %d: expected %+v, actual extension %+v", seed, expected, extended)
		}
		covered[random.IntN(len(covered))].checksum++
		if computeFingerprint(covered, 1) == expected {
			t.Fatalf("seed %d: a different record has the same fingerprint", seed)
		}
	}
}

func TestFingerprintStartsInTheSegmentOfTheLastCheckpoint(t *testing.T) {
	const segmentLSN = 16 << 20
	commit := Record{LSN: segmentLSN - 400, EndLSN: segmentLSN - 300, ResourceManager: ManagerTransaction}
	for checkpointLSN, expected := range map[pg.LSN]pg.LSN{segmentLSN - 300: commit.LSN, segmentLSN + 40: segmentLSN + 40} {
		checkpoint := Record{LSN: checkpointLSN, EndLSN: checkpointLSN + 120, ResourceManager: ManagerXLOG}
		if actual := computeFingerprint([]Record{commit, checkpoint}, 2).StartLSN; actual != expected {
			t.Errorf("checkpoint at %s: expected start %s, actual %s", checkpointLSN, expected, actual)
		}
	}
}
