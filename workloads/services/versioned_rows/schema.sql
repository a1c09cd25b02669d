CREATE TABLE policy_versions (policy_id int, version int, premium numeric, valid_until timestamptz, PRIMARY KEY (policy_id, version), UNIQUE NULLS NOT DISTINCT (policy_id, valid_until));
