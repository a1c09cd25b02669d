package changelog

import (
	"crypto/md5"
	"encoding/binary"
	"encoding/hex"
	"math/rand/v2"
	"strconv"

	"pgfanout/internal/base/pg"
	"pgfanout/internal/format/entry"
	"pgfanout/internal/format/entry/entrytest"
	"pgfanout/internal/format/schema"
)

// freightGenerator produces the entries of workloads/freight at 40,000 transactions a second from
// 64 connections, with the workload's value distributions in send format.
type freightGenerator struct {
	random    *rand.Rand
	docks     *rand.Zipf
	lsn       pg.LSN
	xid       pg.XID
	time      int64
	orders    []freightOrder
	reserved  map[int64]int64
	paymentID int64
	verdicts  []entry.Header
}

type freightOrder struct{ region, customerID, paidAmount, eventCount int64 }

const (
	ordersID   schema.TableID = 0x8f3a61c29be4d057
	eventsID   schema.TableID = 0x17c5e9a0336bf2d8
	docksID    schema.TableID = 0xd2904b7e5fa1c863
	paymentsID schema.TableID = 0x6be81f34c07d92a5
)

func newFreightGenerator() *freightGenerator {
	random := rand.New(rand.NewPCG(1, 2))
	g := &freightGenerator{
		random: random, docks: rand.NewZipf(random, 1.05, 1, 9999), lsn: 0x16_B374D848, xid: 90_000_000,
		time: 850_000_000_000_000, reserved: map[int64]int64{},
	}
	for range 100_000 {
		g.addOrder()
	}
	return g
}

func (g *freightGenerator) addOrder() int64 {
	id := int64(len(g.orders))
	hash := id * 7919 % 1000
	g.orders = append(g.orders, freightOrder{region: 1 + hash*hash*12/1_000_000, customerID: 1 + g.random.Int64N(1_000_000), eventCount: 1})
	return id
}

func appendIntegerValue(dst []byte, value int64, size int) []byte {
	return entry.AppendValue(dst, binary.BigEndian.AppendUint64(nil, uint64(value))[8-size:])
}

func appendMoneyValue(dst []byte, cents int64) []byte {
	data := []byte{0, 0, 0, 0, 0, 0, 0, 2}
	for _, digit := range []int64{cents / 100, cents % 100 * 100} {
		if digit > 0 {
			data[1]++
			data = binary.BigEndian.AppendUint16(data, uint16(digit))
		}
	}
	return entry.AppendValue(dst, data)
}

func appendHashValue(dst []byte, value int64) []byte {
	sum := md5.Sum(strconv.AppendInt(nil, value, 10))
	return entry.AppendValue(dst, hex.AppendEncode(nil, sum[:]))
}

func (g *freightGenerator) appendOrder(dst []byte, kind entry.MessageKind, id, time int64, old entry.Tuple) []byte {
	order := g.orders[id]
	tuple := appendIntegerValue(appendIntegerValue(appendIntegerValue(nil, order.region, 2), id, 8), order.customerID, 8)
	tuple = entry.AppendValue(tuple, []byte([]string{"created", "picked", "in_transit", "delivered"}[min(order.eventCount-1, 3)]))
	tuple = appendMoneyValue(appendMoneyValue(tuple, 2000+id%100_000), order.paidAmount)
	tuple = appendIntegerValue(appendHashValue(appendIntegerValue(tuple, order.eventCount, 4), id), time, 8)
	return entrytest.AppendRow(dst, kind, entry.Row{Table: ordersID, Old: old, New: tuple})
}

func (g *freightGenerator) appendEvent(dst []byte, id, time int64, detail string) []byte {
	tuple := appendIntegerValue(appendIntegerValue(appendIntegerValue(nil, g.orders[id].region, 2), id, 8), g.orders[id].eventCount, 4)
	tuple = appendIntegerValue(entry.AppendValue(tuple, []byte(detail)), time, 8)
	return entrytest.AppendRow(dst, entry.MessageInsert, entry.Row{Table: eventsID, New: tuple})
}

func (g *freightGenerator) appendBegin(dst []byte, header *entry.Header, recordSize pg.LSN) []byte {
	g.lsn += pg.LSN(8 * g.random.IntN(130))
	header.Timeline = 1
	header.LSN = g.lsn
	header.EndLSN = g.lsn + recordSize
	header.Time = pg.Timestamp(g.time)
	g.lsn = header.EndLSN
	return entry.AppendBegin(dst, header)
}

func (g *freightGenerator) appendTransaction(dst []byte) []byte {
	g.xid++
	g.time += int64(g.random.ExpFloat64() * 25)
	header := entry.Header{Kind: entry.Commit, XID: g.xid - pg.XID(g.random.IntN(32))}
	time := g.time - 100 - int64(g.random.ExpFloat64()*200)
	nextTime := time + 15 + g.random.Int64N(60)
	age := 200 + int64(g.random.ExpFloat64()*25_000)%99_800
	id := int64(len(g.orders)) - age
	switch draw := g.random.IntN(100); {
	case draw < 40:
		id = g.addOrder()
		dst = g.appendOrder(g.appendBegin(dst, &header, 40), entry.MessageInsert, id, time, nil)
		dst = g.appendEvent(dst, id, nextTime, "created")
		dock := 1 + int64(g.docks.Uint64())
		region := g.orders[id].region
		g.reserved[dock*16+region]++
		tuple := appendIntegerValue(appendIntegerValue(appendIntegerValue(nil, region, 2), dock, 4), g.reserved[dock*16+region], 8)
		dst = entrytest.AppendRow(dst, entry.MessageUpdate, entry.Row{Table: docksID, New: tuple})
	case draw < 94:
		g.orders[id].eventCount++
		dst = g.appendOrder(g.appendBegin(dst, &header, 40), entry.MessageUpdate, id, time, nil)
		dst = g.appendEvent(dst, id, nextTime, "scanned at gate "+strconv.FormatInt(age%997, 10))
	case draw < 95:
		old := append(appendIntegerValue(appendIntegerValue(nil, g.orders[id].region, 2), id, 8), make([]byte, 7)...)
		g.orders[id].region = g.orders[id].region%12 + 1
		dst = g.appendOrder(g.appendBegin(dst, &header, 40), entry.MessageUpdate, id, time, old)
	default:
		header.Kind = entry.Prepare
		header.GID = "payment_" + strconv.FormatInt(g.random.Int64N(4e18), 10)
		g.orders[id].paidAmount += 1000
		g.paymentID++
		dst = g.appendOrder(g.appendBegin(dst, &header, 296), entry.MessageUpdate, id, time, nil)
		tuple := appendIntegerValue(appendIntegerValue(appendIntegerValue(nil, g.orders[id].region, 2), g.paymentID, 8), id, 8)
		tuple = appendIntegerValue(appendHashValue(appendMoneyValue(tuple, 1000), age), nextTime, 8)
		dst = entrytest.AppendRow(dst, entry.MessageInsert, entry.Row{Table: paymentsID, New: tuple})
		g.verdicts = append(g.verdicts, entry.Header{Kind: entry.CommitPrepared, XID: header.XID, PrepareLSN: header.LSN, GID: header.GID})
	}
	dst = entry.AppendEnd(dst)
	if len(g.verdicts) > 3 {
		dst = entry.AppendEnd(g.appendBegin(dst, &g.verdicts[0], 80))
		g.verdicts = g.verdicts[1:]
	}
	return dst
}

// generateFreight returns buffers of 256 transactions each.
func generateFreight(transactionCount int) (buffers [][]byte) {
	g := newFreightGenerator()
	for range transactionCount / 256 {
		var buffer []byte
		for range 256 {
			buffer = g.appendTransaction(buffer)
		}
		buffers = append(buffers, buffer)
	}
	return buffers
}
