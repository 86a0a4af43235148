package main

import "os"

// copyOwner leaves that to the folder's access list.
func copyOwner(os.FileInfo, *os.File) {}
