package main

import (
	"fmt"
	"strconv"
)

// decimalFlag is an integer flag in base 10. pflag's would read a number that is padded with zeros, as in a snapshot's name, as octal.
type decimalFlag[Integer ~int64 | ~uint32] struct{ value *Integer }

func newDecimalFlag[Integer ~int64 | ~uint32](value *Integer) decimalFlag[Integer] {
	return decimalFlag[Integer]{value}
}

func (f decimalFlag[Integer]) Set(text string) error {
	parsed, err := strconv.ParseInt(text, 10, 64)
	if *f.value = Integer(parsed); err == nil && int64(*f.value) != parsed {
		return fmt.Errorf("%d: %w", parsed, strconv.ErrRange)
	}
	return err
}

func (f decimalFlag[Integer]) String() string { return strconv.FormatInt(int64(*f.value), 10) }
func (decimalFlag[Integer]) Type() string     { return "int" }
