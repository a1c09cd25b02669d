package datum

import (
	"slices"
	"strconv"

	"pgfanout/internal/format/schema"
)

// localizedMoney replaces the type money in a result of LocalizeMoney.
var localizedMoney = &schema.Type{OID: MoneyOID, Namespace: "pg_catalog", Name: "money", Kind: schema.KindBase, Storage: schema.Storage{Length: 8, Alignment: 8}}

// LocalizeMoney returns a type for which AppendText formats money as the server does under lc_monetary C, with a currency
// symbol and grouped digits. The default form lacks both, so that a numeric column accepts it too.
func LocalizeMoney(t *schema.Type) *schema.Type {
	switch {
	case t == nil || !ContainsType(t, MoneyOID):
		return t
	case t.OID == MoneyOID:
		return localizedMoney
	}
	localized := *t
	localized.Element, localized.Fields = LocalizeMoney(t.Element), slices.Clone(t.Fields)
	for index := range localized.Fields {
		localized.Fields[index].Type = LocalizeMoney(t.Fields[index].Type)
	}
	return &localized
}

func appendLocalizedMoney(dst, data []byte) []byte {
	dst, magnitude := appendSign(dst, decodeSigned(data))
	return appendPadded(append(appendGrouped(append(dst, '$'), magnitude/100), '.'), magnitude%100, 2)
}

// appendGrouped appends value with a comma between groups of three digits.
func appendGrouped(dst []byte, value uint64) []byte {
	if value < 1000 {
		return strconv.AppendUint(dst, value, 10)
	}
	return appendPadded(append(appendGrouped(dst, value/1000), ','), value%1000, 3)
}
