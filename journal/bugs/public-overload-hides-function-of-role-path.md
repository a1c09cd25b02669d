# An overload in `public` hid a function of a role's `search_path` from the schema script

**Found by** an independent test of commands, by a model.

**Symptom.** `verify --schema` found no difference, and a default then failed on the subscriber.

**Cause.** The search for a called function ended at the likely schemas if one of them had its name.

**Fix.** It adds the functions of that name in the paths of roles, if their argument types differ from those of every function found so far.

**Rejected.** Adding those with the same argument types, which would make each tenant's version of a shared function a difference.

**Cost.** The script may create an overload that no body calls.

**Test.** `privileges/public_overload_hides_function_of_role_path.sh`, which also has such a tenant.
