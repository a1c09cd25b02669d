SELECT job_id, 'both queued and finished' FROM jobs JOIN finished_jobs USING (job_id);
