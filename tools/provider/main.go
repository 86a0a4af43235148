// Provider is a real OpenID provider for Driftwood's tests, and for trying logins by hand. It is a module of its own, so that
// the program does not depend on it. It listens on loopback only, prints its issuer, and ends with its standard input.
//
// Each password is "secret". ada and emmy are students, and carl is not.
// The client "driftwood" is public, and takes any port. The client "strict" has the secret "hush", and only the address of -redirect.
// As the standard advises, a person's claims are not in the ID token, but at the userinfo endpoint.
package main

import (
	"context"
	"flag"
	"fmt"
	"io"
	"log"
	"log/slog"
	"net"
	"net/http"
	"os"

	"github.com/zitadel/oidc/v3/example/server/exampleop"
	"github.com/zitadel/oidc/v3/example/server/storage"
	"github.com/zitadel/oidc/v3/pkg/oidc"
)

// affiliations are by login name, which is also the subject after "id-".
var affiliations = map[string][]string{"ada": {"member", "student"}, "emmy": {"student"}, "carl": {"alum"}}

type directory struct{}

func (directory) ExampleClientID() string { return "service" }

func (d directory) GetUserByID(id string) *storage.User { return d.GetUserByUsername(id[len("id-"):]) }

func (directory) GetUserByUsername(name string) *storage.User {
	if affiliations[name] == nil {
		return nil
	}
	return &storage.User{ID: "id-" + name, Username: name, Password: "secret", Email: name + "@example.edu", EmailVerified: true}
}

type university struct{ *storage.Storage }

func (u university) SetUserinfoFromToken(ctx context.Context, info *oidc.UserInfo, token, subject, origin string) error {
	err := u.Storage.SetUserinfoFromToken(ctx, info, token, subject, origin)
	info.AppendClaims("affiliation", affiliations[info.PreferredUsername])
	return err
}

func main() {
	redirect := flag.String("redirect", "http://localhost:7473/back", "the address of the client \"strict\"")
	flag.Parse()
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	if err != nil {
		log.Fatal(err)
	}
	issuer := "http://" + listener.Addr().String()
	store := storage.NewStorageWithClients(directory{}, map[string]*storage.Client{
		"driftwood": storage.NativeClient("driftwood", "http://127.0.0.1/callback"),
		"strict":    storage.WebClient("strict", "hush", *redirect),
	})
	handler := exampleop.SetupServer(issuer, university{store}, slog.New(slog.DiscardHandler), false)
	go func() { log.Fatal(http.Serve(listener, handler)) }()
	fmt.Println(issuer)
	_, _ = io.Copy(io.Discard, os.Stdin) // a broken pipe has ended too
}
