# A disk that was mounted over another was mishandled

**Found** by an independent test of the fixes for disks and drains, on real processes. Both faults came of replacing a disk as the manual says.

| How it showed | Cause | Fix | Test |
|---|---|---|---|
| After a boot with only the new disk, the node missed its disk and took no copies. | It had counted two disks, and the count only rose. | A directory that shows its own copy of the count is the right one, on however few disks. `store/` has such a file, `mounts`, while disks are stacked there. | `TestADiskThatWasMountedOverAnotherDoesWithoutIt` |
| Without root, copies stayed beneath a second disk at `store/`, and gets called them lost. | The node held no volume open, so that it could be unmounted. | A node that cannot look beneath a mount holds it. Files that go missing there are away, not lost. | `TestACopyThatASecondVolumeCoversIsFetchedWithoutTheRightToMount` |

To count mount points in place of disks would have let the old disk pass for the new one.

**Cost.** Without root, a disk at `store/` is busy while the node runs, as the data folder's always was.
