# An xml value lost its leading newline

Found by an independent test of the decoder, by a model: `decoder/xml_loses_leading_newline`.

**Symptom.** One character was missing, in the stream and in copies.

**Cause.** `xml_send` removes it, and the decoder imitated that.

**Fix.** The decoder keeps it, and a copy reads such values and their arrays as text. A copy stops at one inside a composite, which SQL cannot send
exactly.

**Test.** `xml keeps its leading newlines` in `testbed/compat/testdata/exact_values.txt`.

**Cost.** That stop.

The tests that compare with the server's output functions cannot have such a value, so their sample now starts with a space.
