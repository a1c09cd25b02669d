CREATE PUBLICATION everything FOR TABLE tickets WITH (publish_via_partition_root = true);
