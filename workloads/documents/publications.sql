CREATE PUBLICATION everything FOR TABLE documents;
