// Package acceptance tests courses as people use them: with the real program, rclone, git-lfs and
// ffprobe, against node processes that are being killed. It has tests alone, for Linux.
//
//	go test ./internal/course/acceptance -v -full -timeout 30m
//
// runs them at the sizes that journal/decisions/courses.md reports, which takes about 30 GB of disk.
package acceptance
