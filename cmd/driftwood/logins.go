package main

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"os"
	"slices"
	"strings"
	"text/tabwriter"
	"time"

	"driftwood/internal/member"
	"driftwood/internal/member/authority"
	"driftwood/internal/member/enrol"
	"driftwood/internal/member/signin"
)

type doorDir struct {
	Dir string `arg:"" name:"door" type:"path" help:"The door's folder, on the server."`
}

func (d doorDir) open() (*authority.Authority, error) {
	door, err := authority.OpenToAdmit(d.Dir)
	if err == nil && !door.IsDoor() {
		return nil, usageError{fmt.Errorf("%s is the root, and people sign in at a door: name the door's folder, or make one with `driftwood authority door %[1]s --out DOOR`", d.Dir)}
	}
	return door, err
}

type loginsCommand struct {
	doorDir
	Campus       string        `placeholder:"NAME" help:"The campus of those who sign in at this provider."`
	Issuer       string        `type:"pasted" placeholder:"URL" help:"The OpenID Connect provider."`
	Client       string        `type:"pasted" placeholder:"ID" help:"The client that you have registered there."`
	ClientSecret string        `type:"pasted" env:"DRIFTWOOD_CLIENT_SECRET" placeholder:"SECRET" help:"Its secret, if the provider demands one. It stays on the server."`
	Require      []string      `sep:"none" placeholder:"CLAIM=VALUE" help:"Admit only those with this claim. Repeat it: any value of one claim will do, and every claim is needed."`
	Server       string        `placeholder:"HOST:PORT" help:"Where students can reach \"driftwood authority serve\". By default it is the address that was given before."`
	Redirect     string        `default:"${default_redirect}" placeholder:"URL" help:"The client's redirect address. Without a port, each login takes a free one (default ${default})."`
	Scopes       []string      `default:"profile,email" placeholder:"SCOPE" help:"What to ask the provider for, besides openid (default ${default})."`
	NameClaim    string        `placeholder:"CLAIM" help:"The claim with a person's login name (default preferred_username, or else email, or else sub)."`
	Membership   time.Duration `default:"2880h" placeholder:"TIME" help:"How long a login lasts (default ${default}, which is 120 days)."`
	// Remove closes a campus; there is no gain to measure. It is off because the command is there to open one (journal/decisions/logins.md).
	Remove bool `help:"Take no more logins for this campus."`
}

func (loginsCommand) Help() string {
	return `Prints the campus's public token for "driftwood join". It admits only those who sign in, so it can go on a web page.
Repeating the command replaces all the campus's settings, and the token stays. With no flags it lists the campuses.

Example:

	driftwood authority logins door --campus north --server driftwood.example.edu:7472 \
	    --issuer https://login.example.edu --client driftwood --require affiliation=student`
}

func (c loginsCommand) Run(ctx context.Context) error {
	door, err := c.open()
	if err != nil {
		return err
	}
	all, err := door.AllLogins()
	switch {
	case err != nil:
		return err
	case c.Remove:
		return door.RemoveLogins(c.Campus)
	case c.Campus+c.Issuer+c.Client+c.Server == "" && c.Require == nil:
		return listLogins(door.Network(), all)
	}
	logins, err := c.logins(all)
	if err != nil {
		return usageError{err}
	}
	if _, err := signin.Discover(ctx, logins.Settings); err != nil {
		return fmt.Errorf("nothing was changed: %w", err)
	}
	if err := door.SetLogins(logins); err != nil {
		return err
	}
	if len(logins.Require) == 0 {
		fmt.Fprintf(os.Stderr, "Without --require, anybody who has an account at %s can join.\n", c.Issuer)
	}
	if logins.Server == "" {
		_, err = fmt.Fprintln(os.Stderr, "The settings are saved. To get the public token, repeat the command with --server HOST:PORT.")
		return err
	}
	_, err = fmt.Println(publicToken(door.Network(), logins))
	return err
}

func (c loginsCommand) logins(earlier []authority.Logins) (authority.Logins, error) {
	logins := authority.Logins{Campus: c.Campus, Membership: c.Membership, Settings: signin.Settings{
		Issuer: c.Issuer, Client: c.Client, Secret: c.ClientSecret, Redirect: c.Redirect, NameClaim: c.NameClaim, Require: map[string][]string{},
		Scopes: union([]string{"openid"}, strings.Fields(strings.Join(c.Scopes, " "))),
	}}
	if c.Campus == "" || c.Issuer == "" || c.Client == "" {
		return logins, errors.New("give --campus, --issuer and --client")
	}
	for _, requirement := range c.Require {
		claim, value, _ := strings.Cut(requirement, "=")
		if claim == "" || value == "" {
			return logins, fmt.Errorf("--require: %q is not CLAIM=VALUE, such as affiliation=student", requirement)
		}
		logins.Require[claim] = append(logins.Require[claim], value)
	}
	if logins.Server = c.Server; c.Server != "" {
		return logins, checkServerFlag("--server", c.Server)
	}
	if at := slices.IndexFunc(earlier, func(l authority.Logins) bool { return l.Campus == c.Campus }); at >= 0 {
		logins.Server = earlier[at].Server
	}
	for _, other := range earlier {
		logins.Server = cmp.Or(logins.Server, other.Server)
	}
	return logins, nil
}

func publicToken(network member.Network, logins authority.Logins) string {
	if logins.Server == "" {
		return "-"
	}
	return enrol.Token{Network: network, Secret: authority.PublicSecret(logins.Campus), Server: logins.Server}.String()
}

func listLogins(network member.Network, all []authority.Logins) error {
	table := tabwriter.NewWriter(os.Stdout, 0, 0, 2, ' ', 0)
	fmt.Fprintln(table, "CAMPUS\tISSUER\tCLIENT\tREQUIRES\tTOKEN")
	for _, logins := range all {
		var required []string
		for claim, values := range logins.Require {
			required = append(required, claim+"="+strings.Join(values, "|"))
		}
		slices.Sort(required)
		fmt.Fprintf(table, "%s\t%s\t%s\t%s\t%s\n", logins.Campus, logins.Issuer, logins.Client, cmp.Or(strings.Join(required, " "), "-"), publicToken(network, logins))
	}
	return table.Flush()
}
