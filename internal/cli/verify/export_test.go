package verify

// SetMaxBacklogSize makes a small backlog use temporary files.
func (o *Options) SetMaxBacklogSize(size int) { o.maxBacklogSize = size }
