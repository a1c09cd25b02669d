# The links of a table that enters the slice

## Problem

The stream has an inheritance link only in the change of its child, and only while the parent is in the slice. A parent that entered later stayed
without children, and a query of it silently lacked their rows (`partitions/entering_parent_lacks_replicated_child.sh`). The same cause hid an `INHERIT`
or `NO INHERIT` while a parent was outside the slice, and the link of a child that a prepared `ALTER PUBLICATION` added.

## Options

Only the last was built; the others were rejected by reading the code.

| Option | Why not |
|---|---|
| The relay sends a change for each child of an entering parent | A prepared `ALTER PUBLICATION` has its changes at the verdict, where the applier runs no DDL. A skip would lose them too. |
| The copy's definition of the parent lists its children | That definition is as old as the snapshot, and the stream can separate a child before the copy commits. |
| Every copy follows the links of its tables | An automatic copy would undo a hierarchy that an operator has arranged or accepted. |
| **The copy of an entering table asks the relay for the links at its own LSN** | Chosen. Every table that has existed outside the slice enters by a copy, and the request already existed for the comparison after an upgrade. |

A table is entering if the subscriber's records do not have it as replicated, or have it as retired.

Two provided tables stay independent unless the parent has a child. That rule also left a provided child outside a parent that the applier had created,
although nobody had arranged that parent. Such a child is now linked, in either order of entry.

## Tests

`testbed/compat/testdata/entering_parents.txt` has the cases. My first guess for the stop was a `bigint` column below an `integer` one; the existing
alignment converts that column, because the conversion cannot change a value. The scenario uses `numeric`.
