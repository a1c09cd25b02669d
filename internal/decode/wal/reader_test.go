package wal_test

import (
	"bytes"
	"encoding/binary"
	"errors"
	"fmt"
	"hash/crc32"
	"math/rand/v2"
	"regexp"
	"slices"
	"strings"
	"testing"

	"pgfanout/internal/base/pg"
	"pgfanout/internal/decode/wal"
	"pgfanout/testbed/oracle"
	"pgfanout/testbed/pgserver"
)

func requireNoError(t testing.TB, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

// recording is the WAL of a server with segments of 1 MiB.
type recording struct {
	server  *pgserver.Server
	cluster wal.Cluster
	cursor  wal.Cursor
	data    []byte
}

func recordWAL(t testing.TB, version int, queries ...string) recording {
	server := pgserver.StartForTest(t, pgserver.Options{Version: version, InitdbArguments: []string{"--wal-segsize=1"}})
	recorder, err := oracle.StartRecorder(t.Context(), server, "postgres")
	requireNoError(t, err)
	conn := server.ConnectForTest(t, "postgres")
	for _, query := range queries {
		pgserver.MustExec(t, conn, query)
	}
	bootstrap, err := recorder.NewBootstrap()
	requireNoError(t, err)
	data, err := recorder.ReadWAL(t.Context())
	requireNoError(t, err)
	cluster := wal.Cluster{SystemID: bootstrap.SystemID, MajorVersion: bootstrap.MajorVersion, SegmentSize: bootstrap.SegmentSize}
	return recording{server, cluster, wal.Cursor{Timeline: bootstrap.Timeline, LSN: bootstrap.StartLSN}, data}
}

var mixedQueries = []string{
	"CREATE TABLE items (id int PRIMARY KEY, body text)",
	"INSERT INTO items SELECT i, repeat('x', i % 200) FROM generate_series(1, 3000) i",
	"SELECT pg_switch_wal()",
	"SELECT pg_logical_emit_message(true, 'long', repeat('x', 1500000))",
	"BEGIN; SAVEPOINT s; UPDATE items SET body = 'y' WHERE id < 9; DELETE FROM items WHERE id = 9; TRUNCATE items; PREPARE TRANSACTION 'g'",
	"COMMIT PREPARED 'g'",
	"VACUUM FULL pg_type",
}

// visitRecords feeds the recording in buffers of at most maxFeedSize bytes.
func (r recording) visitRecords(maxFeedSize int, visit func(*wal.Record)) error {
	reader, err := wal.NewReader(r.cluster, r.cursor)
	random := rand.New(rand.NewPCG(0, 0))
	var batch wal.Batch
	for offset := 0; offset < len(r.data) && err == nil; {
		size := min(1+random.IntN(maxFeedSize), len(r.data)-offset)
		err = reader.ReadBatch(&batch, r.cursor.LSN+pg.LSN(offset), r.data[offset:offset+size])
		for index := range batch.Records {
			visit(&batch.Records[index])
		}
		offset += size
	}
	return err
}

var (
	dumpedRecordPattern = regexp.MustCompile(`tx: +(\d+), lsn: (\S+),`)
	dumpedBlockPattern  = regexp.MustCompile(`blkref #(\d+): rel (\S+)(?: fork \S+)? blk (\d+)`)
)

func TestRecordsEqualPgWaldump(t *testing.T) {
	t.Parallel()
	pgserver.RunForEachVersion(t, func(t *testing.T, version int) {
		r := recordWAL(t, version, mixedQueries...)
		dump, err := r.server.RunProgram(t.Context(), "pg_waldump", "-p", r.server.DataDirectory,
			"-s", r.cursor.LSN.String(), "-e", (r.cursor.LSN + pg.LSN(len(r.data))).String())
		requireNoError(t, err)
		var expected []string
		for line := range strings.Lines(dump) {
			if match := dumpedRecordPattern.FindStringSubmatch(line); match != nil {
				expected = append(expected, match[1]+" "+match[2])
			}
			for _, match := range dumpedBlockPattern.FindAllStringSubmatch(line, -1) {
				expected = append(expected, strings.Join(match[1:], " "))
			}
		}
		for _, maxFeedSize := range []int{1, 50, 10000, 1 << 30} {
			var actual []string
			requireNoError(t, r.visitRecords(maxFeedSize, func(record *wal.Record) {
				actual = append(actual, fmt.Sprintf("%d %X/%08X", record.XID, uint32(record.LSN>>32), uint32(record.LSN)))
				for _, block := range record.Blocks {
					actual = append(actual, fmt.Sprint(block.ID, block.File, block.Number))
				}
				requireNoError(t, parseRecord(record, version))
			}))
			if len(expected) < 6000 || !slices.Equal(expected, actual) {
				t.Fatalf("feeds of up to %d bytes: expected %d records and blocks, actual %d or other values", maxFeedSize, len(expected), len(actual))
			}
		}
	})
}

func TestImagesOfEveryCompressionAreRestored(t *testing.T) {
	t.Parallel()
	const marker = "a text that only the image contains"
	queries := []string{"CREATE TABLE items (id int PRIMARY KEY, body text); INSERT INTO items VALUES (0, '" + marker + "')"}
	methods := []string{"off", "pglz", "lz4", "zstd"}
	for index, method := range methods {
		queries = append(queries, "CHECKPOINT", "SET wal_compression = "+method, fmt.Sprintf("INSERT INTO items VALUES (%d)", index+1))
	}
	imageCount := 0
	requireNoError(t, recordWAL(t, 0, queries...).visitRecords(1<<30, func(record *wal.Record) {
		var page [wal.PageSize]byte
		if block := record.GetBlock(0); block != nil && len(block.Image) > 0 {
			requireNoError(t, block.RestoreImage(&page))
		}
		// The first tuple ends the page.
		if bytes.Contains(page[wal.PageSize-len(marker)-8:], []byte(marker)) {
			imageCount++
		}
	}))
	if imageCount != len(methods) {
		t.Fatalf("expected %d images with the first tuple, actual %d", len(methods), imageCount)
	}
}

func TestInvalidStreamIsRefused(t *testing.T) {
	t.Parallel()
	valid := recordWAL(t, 0, mixedQueries...)
	var longRecordLSN, shortRecordLSN, shortRecordEndLSN pg.LSN
	requireNoError(t, valid.visitRecords(1<<30, func(record *wal.Record) {
		if record.EndLSN-record.LSN > 1<<20 {
			if len(record.MainData) > 2*wal.PageSize {
				t.Errorf("expected only the start of the logical message, actual %d bytes", len(record.MainData))
			}
			longRecordLSN = record.LSN
		} else if record.LSN/wal.PageSize == record.EndLSN/wal.PageSize {
			shortRecordLSN = record.LSN
			shortRecordEndLSN = record.EndLSN
		}
	}))
	segment := int((longRecordLSN>>20+1)<<20 - valid.cursor.LSN)
	record := int(shortRecordLSN - valid.cursor.LSN)
	for expected, damage := range map[string]func(r *recording){
		"magic number":      func(r *recording) { r.data[segment]++ },
		"flags":             func(r *recording) { r.data[segment+2]-- },
		"timeline":          func(r *recording) { r.data[segment+4]++ },
		"address":           func(r *recording) { r.data[segment+10]++ },
		"remaining length":  func(r *recording) { r.data[segment+16]++ },
		"system identifier": func(r *recording) { r.cluster.SystemID++ },
		"segment size":      func(r *recording) { r.data[segment+34]++ },
		"page size":         func(r *recording) { r.data[segment+37]++ },
		"checksum":          func(r *recording) { r.data[segment+100]++ },
		"has length 0":      func(r *recording) { clear(r.data[record:]) },
		"has length 21":     func(r *recording) { r.data[record+3] = 0x80 },
		"follows the record": func(r *recording) {
			r.data = slices.Insert(r.data, record, bytes.Clone(r.data[record:shortRecordEndLSN-r.cursor.LSN])...)
		},
	} {
		r := valid
		r.data = bytes.Clone(r.data)
		damage(&r)
		if err := r.visitRecords(1<<30, func(*wal.Record) {}); !errors.Is(err, wal.ErrInvalid) || !strings.Contains(err.Error(), expected) {
			t.Errorf("expected wal.ErrInvalid with %q, actual %v", expected, err)
		}
	}
}

func TestInvalidArgumentsAreRefused(t *testing.T) {
	t.Parallel()
	cluster := wal.Cluster{MajorVersion: 18, SegmentSize: 1 << 24}
	_, versionErr := wal.NewReader(wal.Cluster{MajorVersion: pg.MaxMajorVersion + 1, SegmentSize: 1 << 24}, wal.Cursor{})
	_, sizeErr := wal.NewReader(wal.Cluster{MajorVersion: 18, SegmentSize: 3 << 20}, wal.Cursor{})
	_, boundaryErr := wal.NewReader(cluster, wal.Cursor{LSN: 1<<24 + 24})
	reader, err := wal.NewReader(cluster, wal.Cursor{LSN: 1 << 24})
	requireNoError(t, err)
	if feedErr := reader.ReadBatch(&wal.Batch{}, 1<<24+8, nil); versionErr == nil || sizeErr == nil || boundaryErr == nil || feedErr == nil {
		t.Fatalf("expected four errors, actual %v, %v, %v, %v", versionErr, sizeErr, boundaryErr, feedErr)
	}
}

// parseRecord restores the record's images and runs the parser of its kind.
func parseRecord(record *wal.Record, version int) (err error) {
	for _, block := range record.Blocks {
		if len(block.Image) > 0 {
			err = errors.Join(err, block.RestoreImage(new([wal.PageSize]byte)))
		}
	}
	var parseErr error
	manager := record.ResourceManager
	opcode := record.GetOpcode()
	switch {
	case manager == wal.ManagerTransaction && opcode <= wal.OpcodeAbortPrepared:
		parseErr = new(wal.TransactionEnd).Parse(record, version)
	case manager == wal.ManagerXLOG && opcode <= wal.OpcodeOnlineCheckpoint:
		_, parseErr = wal.ParseRedoLSN(record)
	case manager == wal.ManagerXLOG && opcode == wal.OpcodeParameterChange:
		_, parseErr = wal.ParseParameterChange(record)
	case manager == wal.ManagerMessage:
		parseErr = new(wal.Message).Parse(record)
	case manager == wal.ManagerRelationMap:
		_, parseErr = wal.ParseRelationMap(record)
	case manager == wal.ManagerHeap2 && opcode == wal.OpcodeMultiInsert:
		parseErr = new(wal.MultiInsert).Parse(record)
	case manager != wal.ManagerHeap:
	case opcode == wal.OpcodeInsert:
		parseErr = new(wal.Insert).Parse(record)
	case opcode == wal.OpcodeDelete:
		parseErr = new(wal.Delete).Parse(record)
	case opcode == wal.OpcodeUpdate || opcode == wal.OpcodeHotUpdate:
		parseErr = new(wal.Update).Parse(record)
	case opcode == wal.OpcodeTruncate:
		parseErr = new(wal.Truncate).Parse(record)
	case opcode == wal.OpcodeConfirm || opcode == wal.OpcodeInplace:
		_, _, parseErr = wal.ParseLinePointer(record)
	}
	return errors.Join(err, parseErr)
}

// FuzzReader reads the input as a stream, after it has given the first record a valid checksum.
func FuzzReader(f *testing.F) {
	seeds := recordWAL(f, 0, append([]string{"SET wal_compression = pglz"}, mixedQueries...)...)
	isSeeded := map[[3]int]bool{}
	requireNoError(f, seeds.visitRecords(1<<30, func(record *wal.Record) {
		kind := [...]int{int(record.ResourceManager), int(record.Info), len(record.Blocks)}
		if !isSeeded[kind] && record.LSN/wal.PageSize == record.EndLSN/wal.PageSize {
			isSeeded[kind] = true
			f.Add(uint16(wal.PageSize/16), seeds.data[record.LSN-seeds.cursor.LSN:record.EndLSN-seeds.cursor.LSN])
		}
	}))
	f.Fuzz(func(t *testing.T, startOffset uint16, data []byte) {
		r := recording{cluster: seeds.cluster, cursor: wal.Cursor{Timeline: 1, LSN: 1<<20 + 8*pg.LSN(startOffset)}, data: bytes.Clone(data)}
		if len(data) >= 24 {
			end := min(max(24, int(binary.LittleEndian.Uint32(data))), len(data))
			binary.LittleEndian.PutUint32(r.data[20:], crc32.Checksum(slices.Concat(data[24:end], data[:20]), crc32.MakeTable(crc32.Castagnoli)))
		}
		var results [2][]string
		for index, maxFeedSize := range []int{7, 1 << 30} {
			_ = r.visitRecords(maxFeedSize, func(record *wal.Record) {
				results[index] = append(results[index], fmt.Sprint(record.LSN, record.EndLSN, parseRecord(record, 18)))
			})
		}
		if !slices.Equal(results[0], results[1]) {
			t.Fatalf("the feed size changed the records from %v to %v", results[0], results[1])
		}
	})
}
