package enrol

import (
	"context"
	"encoding/json"
	"fmt"
	"slices"

	"golang.org/x/sync/errgroup"

	"driftwood/internal/member"
	"driftwood/internal/member/authority"
	"driftwood/internal/wire"
)

const (
	// namesAtOnce keeps a request within maxBody, with names of MaxReaderName bytes.
	namesAtOnce, callsAtOnce = 200, 8
	// MaxReaderName is far more than any login name and its campus take.
	MaxReaderName = 128
)

// Readers asks the door at an address for the public keys of some login names, as a member that may publish.
func Readers(ctx context.Context, self member.Credential, heard member.Doors, server string, names []string) ([]authority.Reader, error) {
	self.Authority = server
	known := heard.Merge(self.Doors.Doors())
	answers := make([][]authority.Reader, (len(names)+namesAtOnce-1)/namesAtOnce)
	calls, ctx := errgroup.WithContext(ctx)
	calls.SetLimit(callsAtOnce)
	for i, batch := range slices.Collect(slices.Chunk(names, namesAtOnce)) {
		var request wire.Writer
		self.Certificate.Write(&request)
		for _, name := range batch {
			request.Bytes([]byte(name))
		}
		calls.Go(func() error {
			answer, err := post(ctx, self, readersPath, request, verifier(self.Network, known))
			if err == nil && (json.Unmarshal(answer, &answers[i]) != nil || len(answers[i]) != len(batch)) {
				err = fmt.Errorf("the authority at %s gave an answer that this version cannot use: upgrade Driftwood", server)
			}
			return err
		})
	}
	if err := calls.Wait(); err != nil {
		return nil, err
	}
	return slices.Concat(answers...), nil
}

func (s *Server) readers(c call) ([]byte, error) {
	r := wire.NewReader(c.body)
	publisher := member.ReadCertificate(r)
	var names []string
	for r.OK() && r.More() && len(names) <= namesAtOnce {
		names = append(names, string(r.Bytes()))
	}
	if !r.OK() || len(names) > namesAtOnce {
		return nil, errMalformed
	}
	if publisher.Key != c.key {
		return nil, errOtherKey
	}
	readers, err := s.Authority.Readers(publisher, names, s.Now())
	if err != nil {
		return nil, err
	}
	return json.Marshal(readers)
}
