package datum

import (
	"pgfanout/internal/base/charset"
	"pgfanout/internal/format/schema"
)

// ToUTF8 is charset.ToUTF8.
func ToUTF8(encodingName string, text []byte) (string, error) {
	return charset.ToUTF8(encodingName, text)
}

// FromUTF8 is charset.FromUTF8.
func FromUTF8(encodingName, text string) ([]byte, error) { return charset.FromUTF8(encodingName, text) }

// DecodeText converts text from the encoding of state for display. It returns text that has no
// conversion unchanged.
func DecodeText(state *schema.State, text string) string {
	if decoded, err := ToUTF8(state.Database.Encoding, []byte(text)); err == nil {
		return decoded
	}
	return text
}
