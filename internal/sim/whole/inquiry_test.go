package whole

import (
	"testing"
	"time"
)

// The judge reads the key out of each question, behind the stamps.
func TestTheJudgeSeesWhoAnswersAGet(t *testing.T) {
	t.Parallel()
	s := newScene(t, 3)
	get := s.asker.Process.inquire(s.blob)
	s.asker.Get(s.blob, func(Answer) {})
	if s.Run(time.Second); len(get.answerers) < len(s.labs)-1 {
		t.Errorf("it saw only %v", get.answerers)
	}
}
