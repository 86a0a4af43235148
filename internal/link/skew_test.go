package link

import (
	"testing"
	"time"
)

func TestItTakesAMajorityToSayThatOurClockIsWrong(t *testing.T) {
	var s skew
	s.note(1, 5000, 5000)
	s.note(2, 5000, 5000)
	for range 20 {
		s.note(3, 5000, 8600)
	}
	if s.median() != 0 {
		t.Errorf("one caller put our clock %v ahead", s.median())
	}
	s.note(4, 5000, 8600)
	s.note(5, 5000, 8600)
	if s.median() != -time.Hour {
		t.Errorf("three of five put our clock %v ahead", s.median())
	}
}
