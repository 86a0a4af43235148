package main

import (
	"context"
	"fmt"
	"os"

	"github.com/pkg/browser"

	"driftwood/internal/member"
	"driftwood/internal/member/enrol"
	"driftwood/internal/member/keyfile"
)

type browserFlag struct {
	// NoBrowser leaves it to the person to open the address; there is no gain to measure. It is off because most have one browser.
	// Turn it on to sign in with another, or in a private window (journal/decisions/logins.md).
	NoBrowser bool `help:"Only print the address, and open no browser."`
}

func (f browserFlag) browse(address string) error {
	if f.NoBrowser {
		return nil
	}
	browser.Stdout, browser.Stderr = nil, nil
	return browser.OpenURL(address)
}

// await has the person sign in, and passes the credential to keep.
func (f browserFlag) await(ctx context.Context, login *enrol.Login, keep func(member.Credential) error) error {
	fmt.Fprintf(os.Stderr, "Sign in with a browser on this machine, at:\n\n%s\n\n", login.URL())
	go func() { _ = f.browse(login.URL()) }() // it may last as long as the browser, and the address is printed
	return login.Await(ctx, "", func(c member.Credential) error {
		err := keep(c)
		if err == nil {
			fmt.Println(enrol.Welcome(c.Login()))
		}
		return err
	})
}

type loginCommand struct {
	nodeSettings
	browserFlag
}

func (loginCommand) Help() string {
	return `A machine that joined with your university's login is a member for 120 days. This starts those anew, even once they have passed.
A node that is running takes that up by itself. Its page has a button that does the same.
It finds the credential as the node does, by the same flags, environment and config file.

Examples:

	driftwood login
	driftwood login --no-browser`
}

func (c loginCommand) Run(ctx context.Context) error {
	old, err := keyfile.Load(c.Credential)
	if err != nil {
		return err
	}
	login, err := enrol.LoginAgain(ctx, old, member.Doors{})
	if err != nil {
		return err
	}
	return c.await(ctx, login, func(renewed member.Credential) error { return enrol.SaveOver(c.Credential, renewed) })
}
