# Replicated DDL ran an owner's code with the applier's role

**Found by.** An independent test of privileges, by a model (`guards/replicated_ddl_runs_owner_function`).

**Symptom.** A type change validated a CHECK of the table's owner as the superuser.

**Cause.** DDL and its queries ran directly.

**Fix.** Conversions, `SET NOT NULL`, restored CHECK constraints and the queries of a table run in its owner's executor.

**Test.** The scenario "replicated DDL runs no function of an owner with the applier's role".

**Cost.** If the table or any domain calls a less privileged role's function, the owner needs `USAGE` on the new type of a column and its schema. Otherwise a statement that the owner may not run is repeated with the applier's role.

**Faults of the first fix.** Independent tests, by models, found that the owner of a table without functions can lack a privilege that the statement
needs (`owners/partition_of_applier_blocks_type_change`, `owners/type_of_new_schema_blocks_conversion`, `upgrade/type_change_as_owner_lacks_privileges`).
`executeScan` now repeats it with the applier's role. The strict `search_path` also broke `verify` and `ADD COLUMN` of a domain
(`owners/index_function_blocks_queries`, `owners/domain_function_blocks_copy`); both now get the user's.

**New types.** A review of that fix, by a model, found that `ADD COLUMN` evaluated a domain's constraints with the applier's role. So did a conversion to a domain
in a table of a privileged owner. A statement now lists its new types, and if a less privileged role controls their code, it is confined or refused as the table's writes will be.
That replaced the search for any domain with such code. The first two scenarios of `ddl_code.txt` show it.

**Limit.** A table with functions still blocks if its owner lacks such a privilege, other than on a schema of the applier.

**A stop without a remedy.** An independent test of clients, by a model (`new_table_with_domain_of_application_role_blocks`), found that a new table with such a domain stopped
without repair SQL, and was rolled back. A new table now passes to the domain's owner if that role owns a replicated table and may create tables in the schema,
since it could then have created the table itself. Any other role would gain the rows merely by creating a type of the publisher's name, and any role would gain those of an existing table that gets such a
column. Those cases stop, with SQL that gives the table to that role, after creating it if necessary. `ddl_code.txt` has all three.

That test also found repair SQL that failed for a new partition in a new schema (`new_schema_blocks_table_of_ordinary_owner`), and for a table that replaces another
(`replaced_table_with_domain_gets_failing_repair_sql`). It now creates the schema with a grant, or renames the former table. `ddl_code.txt` has both.

`verify` gave a query the user's `search_path` if an index called a function, even where a less privileged role could create objects in it. It now uses the path of a copy.

**New schemas.** A partition, a moved table or a type in a schema that the applier had created still stopped a table with functions. Its owner now gets `USAGE` on a schema of the applier's role
that has no function, and no local table on which that owner has a privilege. `CREATE` is granted only around `ALTER TABLE ... OWNER`. Granting at `CREATE SCHEMA` was rejected:
it would admit every owner, and miss the schemas of earlier releases.

**New columns.** An independent test of applications, by a model (`domain_column_blocks_created_table`), found that a table which the applier had created stopped at a later column of such a domain.
The table now passes to the domain's owner under the conditions for a new one, if it is empty or that role may read it, and has no local column, trigger or row security.
Otherwise the role would gain rows by creating a type, so a new column [gets the base type](domain-column-stops-unreadable-table.md), and a conversion stops with repair SQL. `owner_schemas.txt` has these cases.

Scenarios around that fix found more stops: a first copy, which has no replicated table yet, a new intermediate parent, and a parent that moves to a new schema. All now continue.
Repair SQL that did not create a new table also got that table's constraints, and so failed (`entering_objects.txt`).
