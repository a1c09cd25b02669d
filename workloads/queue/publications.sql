CREATE PUBLICATION everything FOR TABLE jobs, finished_jobs;
