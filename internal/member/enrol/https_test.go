package enrol

import (
	"net"
	"strings"
	"testing"
)

func TestWhereOnlyHTTPSPassesAMemberJoinsAndRenewsAtThatPort(t *testing.T) {
	o, stranger := openOffice(t), openOffice(t)
	blocked, err := net.Listen("tcp", "127.0.0.1:0")
	if err != nil {
		t.Fatal(err)
	}
	blocked.Close()
	defer func(usual string) { httpsPort = usual }(httpsPort)
	token := o.invite(1)
	token.Server = blocked.Addr().String()

	_, httpsPort, _ = net.SplitHostPort(stranger.addr)
	if _, err := Join(t.Context(), token); err == nil || !strings.Contains(err.Error(), "cannot reach the authority at "+token.Server) {
		t.Error("with another server at that port:", err)
	}

	_, httpsPort, _ = net.SplitHostPort(o.addr)
	c, err := Join(t.Context(), token)
	if err == nil {
		c, err = Renew(t.Context(), c)
	}
	if err != nil || c.Authority != token.Server {
		t.Error(c.Authority, err)
	}
}
