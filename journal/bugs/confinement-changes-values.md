# Writing as a table's owner changed xml, tsquery and jsonpath values

**Found by** following up a false conflict that an independent test of the applier, by a model, had seen once.

**Symptom.** In a table that calls a function of its less privileged owner, xml lost a leading newline, and the parentheses of tsquery and jsonpath were at risk. A copy of xml into a text column lost the newline too, after which an UPDATE of a table without a key was a conflict.

**Cause.** The executor receives parameters as literals, which the server's output functions print, and a copy converts its staged values through them. For these types they are not exact.

**Fix.** Such a table receives these types as the text that pgfanout prints, and a copy stages xml as text. Staging tsquery as text too was an untested guess, and changed its values (`followups/confined_copy_changes_tsquery`).

**Test.** The scenario "a table with code of its owner receives values whose output is inexact".

**Cost.** None.
