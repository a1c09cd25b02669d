# Confining the code of a table's owner

## Problem

`SET ROLE` surrounded a statement with a trigger, and `RESET ROLE` in the trigger undid it. Constraints, index expressions, generated columns,
domains, a TRUNCATE of several owners' tables and deferred triggers ran as the applier's role in the first place. Built-in replication uses a
security-restricted operation, which no SQL command starts around a write.

## Decision

One catalog query follows the node trees of a table's expressions and types to the functions that they call. If the owner lacks the applier's
privileges, and a function is not provably harmless, every write of the table runs in an *executor*: one `SECURITY DEFINER` function for
that owner. All other tables are written as before. If the applier cannot become the owner, it stops, as built-in replication does.

| How the executor gets its statement | Result |
|---|---|
| A function for each statement | Not built: it is DDL for each shape, and a prepared transaction cannot create a temporary one |
| A cursor or a bound portal | Not built: the caller plans it, and the planner calls the owner's immutable functions |
| The text, planned each time | Used for copies, TRUNCATE and `repair` |
| `EXECUTE` of a prepared statement | Used for the stream. It accepts no parameters of its caller, so the server formats them as literals. |

A `SECURITY DEFINER` function is weaker than a restricted operation. Each difference would have been an escalation:

| The code can | Countermeasure |
|---|---|
| Change `search_path` or the encoding, and hide that with `SET LOCAL` | They are restored after each call, whatever their values |
| Shadow a type or catalog with a temporary one | `pg_temp` is last in `search_path` |
| Replace a prepared statement, or declare a cursor that the commit reads | The call fails |
| Create a deferred trigger, which can defer another | The executor fires all events, and then again in a read-only subtransaction |
| Alter its executor | It cannot name the schema, and each call checks the function's row version |

A restore without owners would leave a superuser's function that executes any statement, so its body names its owner and its caller.
The owner cannot read a staging table. It gets a view that exists only inside the transaction, and the staging table has no domain of the owner.

An independent review found a permanent stall: an executor that a prepared transaction had created blocked the next one's `GRANT`. They are now
created only outside the stream's transactions. It also found that the default of a published column confined its table needlessly; only
the unreachable `INSERT DEFAULT VALUES` of a MERGE had planned it.

## Cost

Microseconds for a transaction with a BEFORE UPDATE trigger, on 8 cores: the median and the quartiles of 21 alternating runs of 500 transactions.

| | µs |
|---|---|
| One row, without an executor | 53 (48 to 57) |
| One row | 134 (123 to 146) |
| Five rows | 416 (394 to 457) |
| One row, with 500 further statements prepared on the connection | 533 (510 to 586) |

Restoring the settings in a loop, under a `SET search_path` clause, took 160 µs for one row against 57.
The profile is flat, except that the search for a replaced statement reads all of them. No test in constant time was found:
`PREPARE` can imitate every name and parameter list of a protocol message.

## What remains

[Confinement roles](confinement-roles.md) have since replaced the search as the reason to confine a table.

- Replicated DDL and the applier's reads (`verify`, the checks of deferrable keys and of a copy) run as the applier's role. DDL can validate a constraint, and a plan
  evaluates the constant parts of an index expression.
- Code that the owner adds to a partition while a write waits for its lock runs once, before the [guard](outdated-models.md) fails. A new constraint of a domain discards no
  plan, and runs until the next catalog check.
- A role with `CREATE` on a schema in the applier's `search_path` can overload an operator. Removing such schemas would break the functions of trusted tables that depend on the path.
- Before PostgreSQL 18, an event that belongs to none of a transaction's owners runs as the last of them.
