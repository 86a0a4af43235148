//go:build !linux

package fetch

import (
	"errors"
	"os"
)

func createUnnamed(*os.Root, string) (*os.File, error) { return nil, errors.ErrUnsupported }
func link(*os.Root, *os.File, string) error            { return errors.ErrUnsupported }
func pathOf(file *os.File) string                      { return file.Name() }
