CREATE PUBLICATION everything FOR TABLES IN SCHEMA public WITH (publish_via_partition_root);
