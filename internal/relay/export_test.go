package relay

// RunOnFilesystem is Run with the data directory on the given filesystem.
var RunOnFilesystem = runOnFilesystem
